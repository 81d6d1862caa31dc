# Why writes missed their budget on small machines, and the loop's pacing

## Problem

At 8ee1b01, five four-core virtual machines at 12,000 `mail` transactions a second each kept 98% of reads in budget, but only 66 to 86% of writes.
The loop was 60 to 80% busy, which is over twice its cost for a transaction on the 32-core machine. [data-path.md](data-path.md) had blamed a fixed cost of each iteration, such as
code that is evicted while the loop sleeps, and proposed an interval that grows with the load.

## Method

900a336 has temporary switches, and the next commit removes them. They rotate a variant in all running nodes and the generator every 5 s, by the wall clock, and report each thread's CPU time and
run-queue wait from `schedstat`. Cells are medians of three or four turns. Machines differ by up to a factor of two, so compare only within a table.

## The cost was in the transactions

8ee1b01 at 60,000 a second. Loops are in percent of a core, as the range over the five nodes.

| Variant | Loop | Write less Q, p50 ms | Writes in budget |
|---|---|---|---|
| 1 ms | 62 to 73 | 12.9 | 79% |
| 2 ms | 55 to 72 | 14.0 | 91% |
| 3 ms | 50 to 64 | 18.2 | 70% |
| 2 ms, and the client too | 55 to 69 | 14.3 | 86% |
| 2 ms, the flush does not wait for the workers | 54 to 70 | 16.1 | 75% |
| 1 ms, every job on the loop | 68 to 81 | 14.5 | 77% |
| 2 ms, every job on the loop | 62 to 79 | 17.4 | 70% |
| 1 ms, the loop alone on a vCPU | 65 to 79 | 12.8 | 89% |
| 1 ms, spinning between iterations | 83 to 88 | 11.3 | 88% |

**That guess was wrong.** A third of the iterations saved only 15% of the loop, so about 42 µs belonged to each transaction. That directed the work to
the read path, the proposal batches and the memtable, and not to the reactor.

I also expected rare long stalls. In 10 s, a loop had at most three iterations over 12 ms, one of them a young collection of 14 to 17 ms. Most misses were the body of the distribution:
each pass through a busy loop took about 3 ms, and a forwarded write makes five.

**Procedures stay off the loop.** Running every job there saved about 4 points of a core in 100, and added 5 to 16 to the thread that limits the node.

## Congestion control

These machines default to BBR. The one-way delay between peers had a p99 of 10 to 100 ms above its minimum, on one link at a time. We infer BBR's round-trip probe, which holds a connection
to four packets for 200 ms every 10 s. With CUBIC the p99 was 4 to 8 ms in most windows, and writes went from about 87 to 94% in budget, in one run each. [scale.md](scale.md) had tried Reno and seen nothing,
under larger causes.

The live and control lanes now select CUBIC. The price is that a link with 5% loss carries very little, where BBR would carry on; such a node is treated as slow.
The skeleton ran with CUBIC too in the later comparisons.

## The interval, after the new read and commit paths

f90bda2, with the loops of sites b and c.

| Interval | Four cores, 120,000 a second: loops | Writes in budget | Two cores, 30,000 a second: loops | Writes in budget |
|---|---|---|---|---|
| 1 ms | 68, 56 | 98.4% | 45, 43 | 59% |
| 1.5 ms | 63, 47 | 98.7% | 44, 40 | 67% |
| 2 ms | 61, 39 | 97.5% | 46, 40 | 76% |

The two-core loops also waited for a processor 29 to 43% of the time, and their turns ranged from 39 to 86%. On the 32-core machine at 200,000 a second (1cdaa3e), 1 ms kept 98% of writes,
2 ms 90% and 3 ms 77%. There a frame also crosses the live thread and the proxy.

So the default is 6 ms divided by the processors, between 1 and 2 ms. An interval that follows the load was not built: a busy loop's iterations grow by themselves, and the same
utilization wants 2 ms on a small machine and 1 ms on a large one.

That four-core run kept 99.5% in budget over 145 s on 100,000 groups. **It did not repeat** with 0d62a62 for five minutes on 500,000 groups and other machines: two runs kept 94.5 and 87.4%
(writes 83 and 57%), and the skeleton between them 99.95%. The two-core machines kept 99.2% for 52 s and then 93.9% for five minutes, against the skeleton's 99.9%.

## The compiler at a first outage

One run stalled 6.15 s at a cut, with the successor saturated for six seconds, and I suspected the new compiler default. Three alternating pairs on 0d62a62, at 60,000 a second on five four-core machines,
with site c paused for 25 s. All verified, and no request failed.

| Nodes | Longest stall, s | Writes in budget from 5 s after the cut |
|---|---|---|
| Every branch | 2.59, 2.94, 2.97 | 86, 54, 86% |
| **Default** | 3.94, 3.07, 2.55 | 89, 89, 90% |

Compiling every branch shortens the worst stall, and makes the rest of the outage worse. The default stays.

## Not kept

| Option | Result |
|---|---|
| Nice 10 for checkpoints, compaction and the compiler; also `SCHED_BATCH`; also nice 5 for workers; a vCPU for the loop alone | Five of 25 servers on 40 million groups, five turns each. The loop waited for a processor 10 to 17% of the time in every variant |
| Starting the sync in the middle of an iteration, and flushing when it ends | Not built. At 2 ms it would save a follower 1.5 ms and add about 0.5 ms to each other pass, so forwarded writes, which miss first, gain nothing |
| Sending a write straight to the home | Not built. Forwarding was 3 to 5% of the CPU time, and the generators have no distance from any site, so the benchmark would have shown a gain that no user gets |
| The parallel collector | 24,091 per core-second against 22,427, one run each at 200,000 a second. Its full collections could outlast a lease |
| No live thread on the 32-core machine | 24,883 against 22,427, but 85% of writes in budget against 93% |
| Compiling every branch | 22,427 against 25,617 without. It is no longer the default ([cold-start.md](cold-start.md)) |

## Layout

`NodeContext` is gone. A script computed what each of its 58 users needed, and passed that to its constructor. The logic that it had is in `LocalVoter` and `GroupMessenger`.
The price is constructors with up to 15 parameters. The simulator and the history checker are `kopra-testkit`. The local cluster, its proxy and the campaigns stay in `kopra-cli`:
`kopra cluster` and `kopra demo` are for users, and all three need the CLI's status and membership code.
