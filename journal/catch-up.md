# Catch-up, snapshots and half-accepted positions

The repair of single groups, which this file describes, now follows a [stream](log-stream.md).

## One work index

Marks, tails, retained entries and outboxes all need attention with no client, and after an outage there are millions of
them. Each is a flag derived from the header. A group whose flag outlives the settle time is written back, which puts a key
in an on-disk index, and a paced scan works through the index. A healthy cluster writes no index keys. In-memory queues with
a spill path were the alternative: two code paths, of which the second runs only in disasters.

## Snapshots with no pinned source

The first sketch pinned a RocksDB snapshot at the source and had the receiver keep every entry committed during the copy. A
2 GB group at 20,000 commits a second would buffer hundreds of MB, and the source's death would restart the copy.

Because effects are idempotent, each chunk can be read at whatever position the source has, from any source. The receiver
waits until it has committed that position, applies the chunk, and re-applies the effects since the previous chunk. The
buffer is one round trip long.

A second wrong sketch let the receiver jump its commit position to the snapshot's. It would then have told witnesses that
the skipped positions were stable, when they might be on only two full replicas. The receiver learns entries up to the
chunk's position instead.

## Retention

A position is stable when a majority of full replicas report it durably applied. Trimming at exactly that point would send a
fourth or fifth full replica to a snapshot after one lost message, so up to 1,024 more entries are kept for it.

## The first run at size

`bench outage` on 10 local nodes, 2.1 million groups, `mail` at 25,000 a second, site c cut off for 600 s, load average about
50, on a draft of the changes below. The lagging count peaked at 1.25 million and reached zero 35 s after the heal, and live
traffic was 72% in budget meanwhile. I blamed the machine. Most of it was the protocol.

Unless a line says otherwise, the runs below had five nodes, the proxy and the generator on 8 vCPUs of a busy host. There the
servers use 3 cores at 3,000 transactions a second, and a heal adds two to three of JIT compilation for several seconds. So those
runs show protocol effects and CPU time, and cannot show 99% in budget. The changes were not timed one by one.

## Two lists, and one lister

A returning site had no grant until it had marked every group that it missed, from the lists of all four peers. Each mark
then reached the store, with an index key, and was read back for the repair.

- Only changes to groups that the site reads precede a grant ([why that is safe](coordinator.md)). That is a fifth of the groups.
  The nearest grantors' lists are read first, since two grants are enough.
- The rest is a backlog, which the site reads as fast as it repairs. The mark is gone before the header is written: 1.2 header
  writes for each group.
- Where every full site is needed for an entry to become stable, only the leader lists it to them. If the leader is gone, the
  other voters still retain the entry, and their queries about it mark the group, at 1,600 groups a second.

The draft's query carried (accepted ballot, **commit** position) as the mark. Review found that unsafe: a mark replaces every
mark of a lower ballot, so (b+1, 5) would replace (b, 9) although 9 was acknowledged, and clear at 5. A mark must be a log's
end. It was never on main.

The price of the backlog is the progress figure. The site knows how many changes are unread, not how many groups, so the
count starts too high: 1.1 million for 657,000 groups.

## Replay in WAL order, or pull group by group

| | Pull | Replay (7fc0cbf, removed by bfaeba1) |
|---|---|---|
| The leader's list holds | Group, ballot and position | Also the committed entries, in WAL order |
| The returning site | Marks the group, and fetches all that it lacks | Applies each entry that continues its log; pulls the rest |
| The source | Reads each group's entries at random | Reads the list in order |

The WAL itself is reused within seconds and holds uncommitted entries, so replay needs its own copy. Groups that the site reads
must still be marked before a grant, and are pulled in both.

Both ran `mail` at 20,000 a second during the cut, and no traffic after the heal. CPU time is of all five servers, without the JIT
compiler. The short rounds alternated on two running clusters; the first of each is cold.

| Cut | Groups | Variant | Catch-up, s | CPU, s | Of it at the returning site, s | Written in the cut, MB |
|---|---|---|---|---|---|---|
| 38 s, four rounds | 95,000 to 100,000 | Pull | 6.0, 6.0, 6.0, 5.7 | 15.5, 19.2, 17.9, 15.0 | 5.1, 7.3, 5.8, 4.7 | 1,020, 1,235, 1,587, 1,670 |
| | | Replay | 5.8, 6.3, 6.8, 5.9 | 13.4, 16.4, 15.2, 13.7 | 4.8, 6.8, 5.5, 4.9 | 1,027, 1,416, 1,667, 1,715 |
| 138 s, one run | 371,000 | Pull | 15.5 | 74.0 | 22.7 | 5,072 |
| | | Replay | 14.7 | 56.6 | 20.7 | 6,482 |

I expected replay to win clearly, for its sequential reads. It saves 9 to 24% of the CPU time, nearly all at the sources, which
share the work four ways. The returning site sets the rate, and there the two are within 9%. Replay wrote up to 28% more during
the cut. Its copy also outlives the promotion of a witness, so disk use would not level off, and a snapshot could not replace
it. Pull stays. Not measured: sources whose entries exceed memory, where replay should gain most.

Pull costs 155 to 200 us for each group of 1.5 entries, 60 of them at the returning site. The profile is flat. At that site: store
writes 27%, event loop 26%, flush and compaction 22%, network 14%. The three voters that only drop the entries take, by estimate, 45% of
the total. Deferring that would not relieve the returning site, and would cost more messages later, so I did not build it.

## The first pacer

A window alone, with lane priorities, let the catch-up take every idle core and then some: 52% in budget. `RepairPacer` sets a rate
from the repairs' delay beyond the round trip, plus the wait for the local WAL. It needs about 4 s to rise from its floor.

Its 15 ms threshold is a compromise that I could not tune. A write crosses about six event loops with 25 ms to spare at p99, and a
repair crosses two, judged at p75, so on a saturated machine writes miss before the pacer slows down. On 50 four-core machines
the opposite happened: the rate stayed near the floor for the first minute, probably because the ambient delay there is near
15 ms. It was replaced: see "The causes, traced".

## Writes to lagging groups

On an idle 32-vCPU machine, at 50,000 a second, 675,000 groups took 34 s at 88.9% in budget, with 20 cores idle. The share in
budget rose in step with the progress, which gave it away. The returning site belongs to the nearest majority again as soon as it
is heard. Sent an entry for a group that it lacked, it found the gap and asked, so the write took two round trips. The leader now
sends the retained entries ahead of the new one to a full site that has unread lists.

## Taking groups back

A group whose home has caught up, and whose highest ballot is another site's, is a fifth kind of work in the index. The home
works through it at 800 groups a second once the catch-up is over: one election and one placement entry each.

The home first took a group back at any read. With 8,000 reads a second there, I estimate nearly as many elections as the cluster
has writes, each with all five voters. It now waits for a second read, as a successor does. It also takes over when the interim
leader has finished a write from another site, since more requests usually follow.

## Idle costs

A pass over an index in which no key has been added, and the previous pass found none, is skipped; it only stepped over tombstones,
for 3% of a healthy node's CPU in an earlier profile. During an outage, voters no longer ask about retained entries while too few
full sites could answer.

## Runs with live traffic

All had `--cycle-writes`, verified every answer, and found no violation.

| Commit | Machine | Rate | Cut | Groups repaired | Catch-up | In budget meanwhile | Stall: its groups, others |
|---|---|---|---|---|---|---|---|
| Draft | 8 vCPUs | 20,000 | 70 s | 191,000 | 15 s | 52% | 4.1 s, 2.2 s |
| About 51d34bf | 8 vCPUs, beside a build | 10,000 | 100 s | 137,000 | 24 s | 92.5% | 2.7 s, 1.0 s |
| 51d34bf | 8 vCPUs | 3,000 | 70 s | 30,000 | 6 s | 95.2% | 2.2 s, 0.3 s |
| 56c7147 | 32 vCPUs, five nodes | 50,000 | 100 s | 675,000 | 34 s | 88.9% | 10 s, 10 s: 1,989 calls refused as `OVERLOADED` |
| f8e205a | 8 vCPUs | 5,000 | 130 s | 88,000 | 14 s | 93.3% | 2.4 s, 0.5 s |
| Just after f8e205a | 8 vCPUs | 9,000 | 600 s | 657,000 | 72 s | 89.4% | 3.8 s, 1.5 s |
| 9790ed3 | 32 vCPUs, ten nodes | 65,000 | 600 s | 1,429,000 | Over 70 s | 82.9%; 17,269 calls failed | 3.5 s, 1.8 s |

On 50 four-core machines, at 300,000 a second on 40 million groups and before f8e205a, the estimate fell from 44 million to 5.4
million in the 273 s that the run lasted after the heal, with 83 to 94% in budget.

## The first reading of the limits

Both catch-up targets are missed. I expected the two changes of f8e205a to bring the run on 32 vCPUs near 99%. It was worse than
the shorter run before them, at a higher rate and with three times the groups, so their gain is shown only by a scripted test. That run
was not profiled, and there was no second one. What its timeline shows, and my reading of it:

- **The first 15 s** were 30 to 69% in budget, although 14 cores were idle over the whole run. In that time the returning site marks
  the 410,000 groups that it led, forwards its users' requests, and takes groups back, while ten JVMs recompile. On 8 vCPUs the
  compiler took a quarter to a third of the CPU time after a heal. Which of these dominates is not known. The lists that precede a
  grant are read at a fixed step, outside the pacer, so they are the first suspect.
- **The pacer stayed low** for 30 s, at 12,000 changes a second in all, and then reached 55,000. Live traffic was still only 80 to 95%
  in budget, so the pacer's signal is both too slow to rise and too weak to protect it.
- **Repeated changes.** A backlog has an item for each write, here 3.9 for each group. A repeated one costs only a header look-up,
  but takes the same share of the rate as a repair, and keeps the lagging count up. After the traffic ended, the site had marked only
  100,000 more groups, so most of the 6 million items that were left were repeats. They should not count against the rate.
- **CPU is not the limit on such a machine.** With no live traffic, 8 vCPUs reached about 37,000 groups a second once the rate had
  risen. At 60 us for each group, 45,000 a second need 2.7 cores at the returning site, and 9 in all.

The stall exceeds 3 s only under load: it was 2.2 to 2.4 s at 3,000 and 5,000 a second. When the leases end, two seconds of waiting writes
all need an election, mostly at one successor. The other groups' figure includes the busy groups that the site read locally,
which do wait for its leases; the benchmark does not tell them apart.

### Two of those suspects, tried

Two clusters ran at once, each on 16 vCPUs, and swapped them for the second round: five nodes, 300,000 groups, `mail` at 36,000 a
second, a cut of 100 s. The variant counted a repeated change as an eighth of a repair, and read the lists that precede a grant
at 50,000 changes a second in place of 384 in every iteration.

| | Catch-up | In budget meanwhile | Failed calls | Stall at the cut |
|---|---|---|---|---|
| Before | 29 s, 28 s | 83.7%, 87.1% | 0, 0 | 4.5 s, 3.2 s |
| Variant | 13 s, 21 s | 88.5%, 75.3% | 0, 3,322 | 4.3 s, 3.3 s |
| The weight alone, one run beside a build | 14 s | 91.0% | 4,297 | Counted as 10 s, because calls failed |

The weight shortens the end of a catch-up, where most changes are repeats, and stays. Pacing the lists made the first seconds better
in one round and worse in the other, so it was dropped. A profile of the returning node over its first 9 s does not support that
suspect either: the lists are under 2% of its samples. The JIT compiler has 19%, the event loop 18%, and store writes 14%
(speed.md has the compiler's part).

## The causes, traced

[failover.md](failover.md) has the method. Of the suspects above, the compiler and the repeats were real. The trace and a second reading of
the code gave four more.

| Cause | Evidence | Change |
|---|---|---|
| **Stale messages.** The transport held up to 5 s of `Accept`s for the cut site, and delivered them at the heal, on the live lane. Each showed a gap and caused a fetch | In a small run, client requests waited 1.2 s at the returning node, and 1,549 were refused | None is sent to a disconnected peer (ad9a3b3). The wait became 56 ms |
| **Busy groups bypassed the pacer.** After ten minutes, 1% of the groups lack 30% of the entries, over 100 each, and all are written within seconds. Each write carried the whole log | By calculation, 195,000 entries a second at the heal. A small run applied 16,600 a second and refused 1,761 requests, at 2,400 writes a second | A write carries at most 16. A longer log is fetched at a paced rate, unless the majority needs this vote, and the write goes to the witnesses at once (db93745, 3879d4d) |
| **The pacer took a long log for a delay**, because it needs a second round trip. Those groups come first in every backlog | From the code; it would explain the 30 s at the lowest rate | Only the first reply is timed, and the rate counts entries, not groups (db93745) |
| **No lease while the lists are read.** The site's own reads then ask a majority | 4 to 5% of all traffic missed in each such second, at 128 changes a step | Up to 384 changes or 1.25 ms a step, and 64 once half of the peers grant. The marks go to the index at once, and no longer stay on the heap for 1 s (d39c9ca) |
| **Repeats** | 2.8 for each group in the large run | The leader lists a group once in each outage (a1aa88d) |

Only the first was timed by itself.

### Listing a group once

The stand-in must be a change that the peer is sure to mark. My first draft took any listed accept, and failed convergence at seed
6137: a new leader's empty accept ends at a position that the peer has, so it marked nothing, and the later write was omitted. Now only
the leader's own entries count, made while the peer is disconnected. And a change is omitted only where the followers already omit it,
so the queries about retained entries would still find the group. A version with no table, which omitted the change whenever the group
had retained entries, was rejected on paper: after two overlapping outages it would leave a whole backlog to those slow queries.

With one change for each group, the mark names the first missed entry, and would clear after the first part of a long log. So a partial
reply now carries the end of the sender's log, which the receiver marks.

### What the rate costs

A large run with every branch compiled, a cut of 70 s, and the rate raised every 4 s by a temporary switch. The rates are
twice one node's, for groups that mostly lack one entry.

| Groups a second, both nodes of the site | In budget | Event loop at the returning node |
|---|---|---|
| 16,000 | 99.4 to 99.5% | 0.59 |
| 27,000 to 32,000 | 99.1 to 99.6% | 0.61 to 0.64 |
| 34,000 | 98.5 to 98.7% | 0.62 |
| 38,000 to 48,000 | 93.4 to 99.2% | 0.65 to 0.72 |

The repairs' own delay hardly tells these apart. Three runs with a cut of 75 s and only that signal:

| Variant | Groups | Catch-up | In budget meanwhile |
|---|---|---|---|
| Limit of 10 ms | 616,329 | 20 s | 92.4% |
| Limit of 7 ms | 621,660 | 19 s | 94.9% |
| 10 ms, and the home forwards its first write and takes the group back afterwards (ec78c01, removed by 0a2b581) | 630,758 | 17 s | 93.2% |

The home's first write needs an election, has two round trips of overhead in one allowance of 25 ms, and is a fifth of all misses.
Forwarding it cut that class by half or more. But it costs a second commit for each group, and the total was within the spread of the runs.

So heartbeats now carry each leader's count of late writes, and the rate settles where 3% are late (3879d4d). Both limits rise where the
signal is high even at the lowest rate, which is what held the rate down on 50 four-core machines.

Not built: keeping the returning site out of the nearest majority until it has caught up. The budget counts it from the heal, and without it
sites a and b commit in 70 and 60 ms, against budgets of 65 and 60.

## What limits it

Both catch-up targets are still missed. Two large runs with all these changes, 1.1 million groups and a cut of 120 s. They also had a
frame pacing that added 3 ms to a write and was later reduced, so even the seconds of the cut were only 98.1 to 98.9% in budget.

| Late writes allowed | Groups | Catch-up | Groups a second | In budget: in all; the first 4 s; from the eighth second | Failed calls |
|---|---|---|---|---|---|
| 3%, the default | 943,911 | 42 s | 22,500 | 95.5%; 66 to 83%; 96 to 99% | 0 |
| 6% | 979,048 | 32 s | 30,600 | 94.3%; 70 to 91%; 91 to 99% | 0 |

- **The two targets compete for the returning site's event loops.** That site is in every group's nearest majority, so each write waits
  for its loop twice. Two nodes gave 99% up to about 30,000 groups a second and 94% at 45,000. Its profile is flat: decoding and applying
  entries, header look-ups, write-back, with no part over an eighth. So the default favors live traffic. The rate is for each node, and at
  its lowest, 15 nodes in a site would repair 45,000 groups of one entry a second; that was not measured.
- **The first seconds alone exceed the allowance.** They lose as much as 1 s of all traffic, and 1% of a catch-up of 45 s is 0.45 s. Half a
  second after the heal, requests wait up to 0.3 s at the successor, whose samples are then in the code that serves fetches. That code has
  never run, and is interpreted; its worker pool also grew by 15 threads in one run. Then the returning site's own reads miss until it has its leases.
- **A home's first write** is a third of the later misses, by a median of 3 ms. Forwarding it deserves a longer trial than its one run.
- **Entries, not groups, set the cost.** These groups lack 1.6 entries each. After ten minutes on 2 million groups they lack 3.8, which the
  pacer charges as 60% more.

The ten-minute cut at 38c9731 (below) bore that out. The returning site learned 8.4 million entries in 84 s, 100,000 a
second, for 1.47 million fetches, with its first node's loop at 0.61 of a core and 27 pauses of 25 ms on average in the first minute.

Not tried: applying learned entries outside the event loop, which would need a WAL record that the loop does not decode.

## Half-accepted positions

Plain kills leave only the positions in flight, a few hundred each, so 100,000 would take 20 minutes or more. The campaign first
cuts the leader off from a majority, in one of three ways: its entries reach every voter, one other voter, or none. The count is
read from the leader's own logs. The counter of adopted entries is no substitute: it came to 117,911 for 100,877 positions, because
it includes entries that were committed unnoticed, and counts one again for each leader that adopts it.

## Restart on a full disk

Run on one node with a memory file system, after `mail-write` and SIGKILL, with 129 to 194 MB of WAL. Twice another file took the last
free byte, and once the node had filled the disk to its reserve. Each time it replayed the WAL, served reads, refused a put with
`DISK_FULL`, committed a delete, and took writes again when there was space. I did not reach the documented case of a replay that exceeds
the memtables. The suite cannot mount a file system, so it covers the WAL's part with an injected full disk.

## The results published with 0.1.0

They predate the [takeover](takeover.md), the group store and the reactor, and have not been repeated.

### A ten-minute cut

`bench outage` runs `mail`, cuts off site c, which is a full replica of every group, and heals it. A tenth of the site's
users keep calling it.

```sh
./kopra cluster start --directory DIR --nodes-per-site 2
./kopra bench outage --config DIR/client.yaml --outage-site c --cycle-writes --median-messages 1 --verify-unwritten 0 \
  --groups 2100000 --rate 65000 --warmup 20 --cut-after 5 --cut-duration 600 --duration 725
```

This is one run at 38c9731 with default settings, on 32 vCPUs that sustain about 130,000 transactions a second. Another job used
about two cores for 156 s of the cut. The generator's JVM has the two trap-limit options of cold-start.md, which `bench outage` sets.

| | Measured | Target |
|---|---|---|
| Violations, in 38 million checked reads and 2.1 million verified groups | 0 | 0: met |
| Longest stall of the site's groups | 2.62 s | 3 s: met |
| Slowest request to the other groups | 0.39 s; about 0.25 s without a failure | No stall: nearly met |
| In budget during the rest of the cut | 98.98% | |
| Lagging groups | 2.08 million | 2 million |
| Catch-up | 84 s: 24,700 groups a second, of which 17,700 were fetched and the rest came with writes | 45,000: missed |
| In budget during the catch-up | 87.3% | 99%: missed |
| Failed transactions at the connected sites | 0 | |
| Resident memory of a returning node | 2.9 GB before, 3.9 GB after; at most 4.7 GB on any node | Bounded: met |

The first 30 s after the heal are the worst, with 64 to 87% in budget in each 10 s. Under heavy load, move a site's users back gradually.

### Large groups on a slow link

Messages of 256 KiB or more, snapshots and the catch-up have a connection of their own. With five local nodes on 8 cores and
links of 40 MB/s, one group took 128 commits of 16 MiB in 78 s, and its 2 GB were then copied to another site in 106 s. No
lease was lost and no leader changed. `mail` at 1,000 a second beside it was 97.6% in budget: 69 to 100% in each second of the
commits, and 95 to 100% during the copy.
