# The protocol's half of the data path

[event-loop.md](event-loop.md) has the other half: the sockets, the threads and the pacing.

## Problem

At d36893c, `mail` at 110,000 a second on 100,000 groups spent 36% of its CPU time on the event loops and 21% on workers, with no method above 2.6%.
Generated protobuf code for the internal messages and WAL records was 11.5% of all samples, and group look-ups 4%. A commit visited its
three replicas about 29 times, each after a wait for the network or the disk.

## The benchmark

`kopra bench-protocol` runs five nodes on one thread in virtual time. Frames are encoded and decoded, the store is a map on the heap, and there is no socket or disk.
Its counts repeat within 5%. Its times do not: one build took 27 to 57 us for a put on five equal virtual machines within three minutes.

It understates the earlier code, whose WAL records were encoded on the WAL's thread (2% of a node's samples), which the benchmark does not have.

## Changes

| Change | By itself? | Result |
|---|---|---|
| A. `Accept`, `Accepted`, `Committed`, `Applied`, `Settled` and the two common WAL records are written field by field into a reused buffer | With B and C | See the table below |
| B. A role's state hangs on the replica, and pending calls are in an indexed set: no `LinkedHashMap` for each role | With A and C | |
| C. A replica that served one read leaves the heap in the same iteration | With A and B | |
| D. Cached gets and scans are answered in the call that submits them, with no job | Yes for scans, which A does not touch | Scan: one hand-off to none, 6.5 to 3.3 KB. Get: 1.8 to 1.4 KB |
| E. Equal ballots, placements and shard records share one instance | Yes | Ten alternating pairs: a put 41.8 to 40.6 us (better in 7), `mail.deliver` 54.7 to 49.8 (better in 8). Reads were 4% slower |

A to D together, one run each on two virtual machines. The later build also has the two-clock rule, position offsets, memory reservations and terms.

| Operation | Before, us | After, us | Leader's bytes | Follower's bytes |
|---|---|---|---|---|
| Get | 4.5, 4.9 | 3.4, 4.4 | 1,850 to 1,470 | |
| Scan of 20 rows | 10.2, 10.4 | 6.3, 7.2 | 6,440 to 3,280 | |
| Forwarded get | 9.7, 9.3 | 7.6, 9.1 | 2,980 to 2,690 | |
| Put of 1 KiB | 35.2, 43.3 | 36.0, 40.6 | 9,150 to 10,250 | 5,060 to 5,440 |
| `mail.deliver` of 1 KiB | 45.4, 52.2 | 46.7, 41.6 | 14,200 to 15,540 | 5,060 to 5,620 |

**My main wrong guess** was that A would halve a write, since protobuf was 39% of this benchmark's samples. A write costs what it did, now with
its WAL encoding included. The samples in generated code were mostly the first touch of an object, and that cache miss moved to the next reader. Allocation
rose: builders went, but each frame and each batch is now one more copy of the payload on the heap. The aims of 3 KB at the leader and 300 B at a follower are missed,
and a commit still has 10 messages and 9 WAL records.

## What limits it

A chain of dependent loads, on two of the virtual machines, with huge pages:

| Working set | 1 MiB | 4 MiB | 16 MiB | 256 MiB | 1 GiB |
|---|---|---|---|---|---|
| ns for each load | 11, 10 | 154, 197 | 167, 198 | 203, 276 | 259, 409 |

So these processors have, in effect, no third-level cache: other tenants use it. Whatever waits a few milliseconds is fetched from memory again, at about 200 ns a line.
35 us for a put is some 170 such misses, or six for each visit. A real node pays three to four times the benchmark's figure for the same code. My explanation, which I could not
test without hardware counters, is that the code and the node's fixed state are also evicted between two iterations. It fits the fall of the cost for each transaction with the rate
(7,500 per core-second at 60,000 a second and 9,900 at 110,000, at d36893c), and with the interval.

That leaves two levers: fewer, larger iterations, and fewer visits for each commit. The second is bounded at about 7% by [retirement.md](retirement.md).

## Not kept, or not built

| Option | Why not |
|---|---|
| A young generation of 24 MiB, so that allocation stays in the cache | `mail.deliver` 73.7 to 75.3 us and 36.9 to 46.4; gets 26 and 34% slower. There is no cache of that size |
| Procedures on the loop | A Netty loop cannot change its thread, so nothing could escape a procedure that never returns. The hand-off is one for each batch: waking workers and waiting for them were 1.9% of a node's samples, and their parking about 1.5% |
| SBE | A code generator and `--add-opens`, for five messages of one line each way. Protobuf's varint streams were already a dependency, and A shows that the encoding is not the cost |
| A table of replicas with open addressing | It would save one or two of a look-up's five misses, about 1.5% of a node, and needs a keyed hash, since clients choose group ids |
| Cumulative acknowledgements | They remove look-ups and bytes, but every group is still visited to apply and trim its entry |
