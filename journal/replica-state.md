# Where a group's protocol state lives

## Problem

A write touches five voters, and for each it changes a header (ballots, positions) three times: accept, commit, trim. It
also leaves an entry that must be kept until it is stable. Earlier measurements put one RocksDB put of 1 KB near 10 us with
compaction, against a budget of 166 us for the whole write. Putting each header change and entry in RocksDB would cost
5 x (3 small puts + 1 large put + 1 delete), about half of the budget, for data that is dead after 200 ms.

## Options

| Option | Why not |
|---|---|
| Log and headers in RocksDB (as CockroachDB does) | The cost above. Not built |
| An index from (group, position) to WAL offsets (as raft-engine does) | Memory for every retained entry, and a lagging group pins segments, so it needs a rewrite pass. A 10-minute outage retains tens of millions of entries. Not built |
| Applied position stored with the rows on every commit | One more put for each commit, and replay would have to merge two headers. Not built |
| **Logical redo with write-back** | Chosen |

## Design

Every change is a `GroupRecord`. `Replica.applyRecord` is the only code that changes durable state, live and in recovery
(accepts and progress later got methods and an encoding of their own: data-path.md).
Rows go to the store after the record is synced. The header, the retained entries and the work index keys are written
together, only on eviction or when the group's oldest record leaves the redo window. So the WAL is recycled in order, and
nothing pins it.

The design that we started from says that rows and their applied position are written atomically. Here the rows may be
ahead of the header. That is safe because entries hold effects, not commands: replaying puts and deletes in order over any
later state ends in the same rows, and replay always reaches the rows, since they were written only after their records
were synced. The same property gives three other things for free: a read is a store snapshot under an overlay of the
unwritten effects, with no lock between the loop and the apply thread; a snapshot transfer needs no pinned source (see
catch-up.md); and snapshot chunks are just more records.

A first sketch let the loop write to RocksDB before the WAL sync. That is wrong: a flush could persist an accept that the
WAL lost, the change list rebuilt from the WAL would omit it, and a later duplicate `Accept` would acknowledge an entry that
no reader was ever told about. Hence the write-ahead rule, and the rule that every acknowledgement follows a fresh record.

## Idle headers

Replicas first stayed on the heap for as long as the cache had room, which made garbage collection the largest cost of a
write (speed.md). They now leave it about 0.4 s after their last use, or as soon as a cold group's write is stable
(retirement.md). `HeaderCache` keeps a copy of each stored header in a
128-byte slot off the heap. It is write-through. Keeping dirty headers there as well would save a header write only when a
group is written twice in one redo window, and would need a second write-back path, so that was not built.

## One event loop for each node

The starting design had a few loops in a node. Leases, the change list and the WAL are per node, so several loops would need
a barrier for each grant ("listed through sequence N on every loop"). The customer's machines have two cores. A node has one
loop, with reads, procedures, TLS, the WAL and compaction on other threads, and a large machine runs several nodes.
several-loops.md measures the alternative.

Roles do not call each other back. A changed replica goes on a queue, and each role that has state for it looks again
(`Roles.handleChangedReplica`). That removed every cycle between the roles, and re-entrancy with it.
