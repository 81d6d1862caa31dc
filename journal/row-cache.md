# The row cache, and short jobs

This is the store of release 0.1.0. [group-store.md](group-store.md) supersedes it.

## Problem

A get of a group that nobody had touched for a few seconds cost about 10 us: a descent of the memtable's skip list, then a
filter, an index and a block of one or more sorted runs, nearly all of it out of the processor's cache. In `mail-write` the
get of the root row was 7% of all samples, and the hand-off to a worker and back another 4 to 5%. Most requests of `mail`
start with a get of the account row.

## Options

| Option | Result |
|---|---|
| RocksDB's `row_cache` | Not built. Its key includes the file, so a row that was just written is in the memtable and misses it, and every flush and compaction empties it |
| A few hot rows in the group's header | Not built. It changes the disk format, and the event loop would have to decode every entry's effects to keep them current |
| A hash-indexed write buffer in Java, in place of the skip list | Not built. About 8% by the profile, with the inserts. A pinned read would hold a whole buffer for ten minutes, which RocksDB's snapshots do not |
| A cache of the latest values under the store's snapshots (chosen) | Below |

The cache lies under `StoreSnapshot`, so the protocol does not know of it and no format changes. Only a read adds a row.
A follower, which is seldom read, therefore holds almost nothing, and its leader's rows get all of the memory.

The difficulty is that readers use old snapshots while one thread writes. Each cached row carries the version from which
it is valid. The writer updates cached rows before it publishes a snapshot, and a reader may add a row only if no write has
started since its snapshot. A reader with an older snapshot than the row's version goes to RocksDB.

My first design hashed the whole key. Every replica probes the cache for every key that it writes, which would have been
15 cache misses for each commit, a fifth of the gain. Hashing only the group's prefix puts a transaction's keys in one bucket.
The price is that a group has at most eight cached rows. A group that reads more than that is busy, and RocksDB answers
a warm get in 2.3 us.

## Short jobs

With the cache, a get costs less than the wake-up of a worker. The event loop asks whether a read's rows are cached, and
then runs it itself. It does the same with a small optimistic commit whose id needs no look-up. The result still arrives as
a callback, so the protocol and the simulator see the same order of events as before. A row can be evicted between the
question and the get; the loop then does one get in RocksDB, which costs time and nothing else.

Procedures and scans stay on workers: they run users' code, or read an unbounded amount.

## Results

CPU of a node with the change removed, against its twin in the same run (the method is in speed.md). Two pairs each,
100,000 groups, so nearly every root row is cached.

| Removed | `mail-write` at 20,000 a second | `mail` at 50,000 a second |
|---|---|---|
| Short jobs | +3%, +7% | +1%, +2% |
| Short jobs and the cache | +11%, +13% | +6%, +4% |

The probes cost the applying thread 5 to 10%, which is included. I expected 12% for `mail`. Its remaining gets are of
messages that are flagged, moved or deleted once, which no cache can help, and some worker is woken in every iteration anyway.

Not measured: the hit rate at 40 million groups. By arithmetic, a node with 256 MiB of cache and 6,000 transactions a
second keeps a row for about 140 s, and an ordinary mailbox is used every 190 s.

## Ranges

### Problem

In a profile of `mail` on one site, scans were 17% of the node and gets 12%. A page of the inbox is only an eighth of the
transactions, but cost about 65 us on busy vCPUs, and more than half of that was the first `SeekForPrev`: a filter, an index and a
block in every sorted run that has the group, before any row is returned. I had expected the JNI calls for each row to matter. They
and the copies were under a tenth of a scan.

### Options

| Option | Result |
|---|---|
| Cheaper seeks: unpartitioned filters, 16 KiB filter partitions, interpolation search, smaller blocks with a hash index | At most -17% of a scan (compaction.md) |
| Cache a scan's result, and drop it when its range is written | Not built. Nine of ten writes change the inbox, and there are 0.6 scans for each write, so by arithmetic about 40% would hit |
| Cache whole small groups | Not built. It fits the benchmark's two messages and not a real mailbox, and an iterator cannot skip the bodies |
| **Cache the range that a scan covered, and apply writes to it** | Below |

A range record says "these are all the rows between these bounds", under the same version rule as a row. A scan that begins in one
reads it, and continues in RocksDB only if it needs more. A get within it, of a present or an absent row, needs no record of its own,
so the list of a folder also serves the summaries that flags and moves read. A write splices its row into the encoded bytes.

Two parts of the cache had to change for that. Both came from arithmetic, and were not timed alone:

- An update used to append a new copy to the ring. A busy mailbox's 4 KB page would have flushed the whole ring in about 25 s.
  Records are now updated in place, and get half as much space again when they outgrow it.
- A full bucket used to drop its oldest record. Without the new copies that is the account row or the page, while rows that are read
  once stay. Buckets are now in least-recently-used order.

### Results

| Measure | Before | After |
|---|---|---|
| `RowStoreBenchmark mail`, us for each applied write, side by side, "after" under a profiler: scans | 11.2 | 3.3 |
| The same: apply | 14.4 | 16.8 |
| The same: gets | 8.7 | 9.5 |
| Twins, `mail` at 25,000 a second on 100,000 groups: workers, four pairs | | -24%, -25%, -21%, -25% |
| The same: the applying thread | | -2%, +1%, +1%, +6% |
| The same: the whole node | | -2%, -4%, -1%, -4% |
| The idle 32-vCPU machine, `mail` at 130,000 a second on 300,000 groups, 50 s, one run each: cores of the workers | 2.40 | 1.70 |
| The same: transactions per core-second | 12,864 | 14,329 |

Only the first three rows are the range cache by itself. The others compare 8599f8c with 8dbecd3, which also has the faster sort
and the wider merges of compaction.md; those do not make workers cheaper. Of the last row's 11%, the workers are 7 points and
compaction 3. The twins gain less because a lightly loaded node spends more on its loop and its network.

I had expected the gets to become cheaper too, and they did not. My untested explanation is that ranges displace rows, and that a miss
now also searches the bucket's ranges. The hit rate at 40 million groups was not measured. It will be lower, and come from the busy mailboxes.

What is left on the workers, as shares of a node: gets in RocksDB 4.6%, mostly a message's location; the outbox's scans 1.9%,
which never repeat; first scans of an inbox 1.5%; procedures and evaluation 4%; waking and parking 2%.
