# Separate machines

The figures are in [docs/scale.md](../docs/scale.md). This entry says what limits them, and what was tried.

## Problem

The peak needs 6,000 `mail` transactions a second from each two-core server, 99% of them in budget. A first survey (at the end)
missed it widely and profiled nothing. On four clusters of five such servers, build 8899ddb gave 66 to 90% at that rate.

## What limits it

CPU time by thread, from `/proc`, in percent of one core of the machine's 200:

| Rate for each server | Tunnel | Server | Of that: workers, loop, I/O, store, WAL | Context switches a second |
|---|---|---|---|---|
| Idle | 8 | | | |
| 2,000 to 3,000 | 50 to 70 | 50 to 100 | 17, 16, 20, 7, 8 | About 25,000 |
| 6,000 | 50 to 60 | 70 to 120 | 30, 23, 20, 12, 8 | |

**The cost is in packets and wake-ups, and hardly in transactions.** A packet passes three of the tunnel's threads, and half
of the data packets get an acknowledgement of their own. At a third of the rate, a machine is already 110 to 150% busy. Above
about 160% the host reports steal time, and a real-time probe thread lost 2 to 6% of its time in stalls of up to 20 ms. A read
at the home takes 4 to 7 ms at p50. A write makes three to five such passes, so its 25 ms of slack run out while 98% of the
reads still pass. The profile of the server is flat: memtable inserts and seeks, 14%, are the largest item.

Two more causes: the JIT compiler takes half a core for the first two minutes, and single machines go bad for minutes. One
four-core server had 172% of steal time, and one generator 378%.

## Changes

| Change | Result | Kept? |
|---|---|---|
| The client's batch interval grows with the square root of its site's nodes, 4.5 ms for ten | 50 four-core servers at 300,000: about 82% in budget before, 98% after, in samples of a few seconds on the same running cluster. The 15 minutes gave 95.1% | Yes |
| Heartbeats and lease requests at half the rate while idle | 2.3 cores for 100 processes (scaled from 20) before, 1.4 after | Yes |
| The loader retries `OVERLOADED` and `PROCEDURE_TIMEOUT` | Loads on cold or saturated nodes had failed with each | Yes |
| Netty on the event loop's thread (8c4292c, removed by the next commit) | At 4,000 for each server, on four clusters: 89, 88, 78, 97% against 92, 87, 78, 88%, with the same CPU. An earlier pair favored it, but it ran second and warmer | No |
| Pacing at 4 ms | A sixth less server CPU. Writes wait at five to seven iterations, so only 58 to 64% of them passed even on unsaturated machines | No |
| Pacing at 1.5, 2 or 3 ms; one worker; jobs on the loop; a wake-up after each sync | Switched every 12 s in running nodes. No difference beyond the noise, which was 10 points | No |
| `SCHED_IDLE` for compaction and the compiler, a lower priority for the store | 73 and 90%, against 67 and 90% before | No |
| The process pinned to one of the two cores | 79, 92, 89, 97% against 92, 96, 94, 97% | No |
| G1 with early tenuring against ZGC, alternating at 2,000 | 85 to 98% against 89 to 98%. G1 paused 20 to 80 ms every 10 to 20 s; Shenandoah was no better | No change |

The batch interval was found by pinging from a generator: 10 to 15 ms to a machine in the same place. Each generator wrote to
50 connections every 1.5 ms, and its tunnel was saturated. A client with one node in its site is not affected.

Wrong guesses:

- That collection pauses were the limit. They cost about one point at most; the misses are ten or more.
- That the worker pool was. It does double when its threads are preempted, and their run-queue wait reached 480% of a core, but
  a pool of one was no better.
- That removing a thread would remove its CPU time. As in [event-loop.md](event-loop.md), the cost is per frame.

Not built: one connection for both directions between two peers, so that acknowledgements travel with data; and pacing the
responses to each client. Both cut packets, which is the only change that helped.

## What limits the other runs

| Run | Cause |
|---|---|
| Catch-up | The estimate of lagging groups fell from 44 to 40 million in the first two minutes, and to 5 million in the next two and a half. In the slow part a returning node's loop was 46% busy, and it advanced at about `RepairPacer`'s minimum rate. I infer that the machines' ordinary delay exceeds the pacer's fixed 15 ms. Why it then sped up was not examined |
| The cut | The neighbor site serves twice the traffic, with its loops 46 to 70% busy. Three generators saw 84% in budget, and two on degraded machines 68 and 79% |
| `mail-write` | The central site applies every commit, 30,000 a second on each node. The busiest such machine used 335% of 400, and G1 paused it 16 times a minute for 70 ms. The generators were near their limit too |
| 300,000 on two-core servers | The machines are saturated, and so were the four generators. A second run, on 5 million groups with 48b333e, gave 37% |
| 75,000 on 50 two-core servers | 98.5% in most seconds, but 84% in all, with two stalls of 3 s. One generator ran the whole rate on one thread; the stalls were not traced |
| 1,000 and 100 processes | Every process compiles the same code, so the machines stay saturated for minutes. The first call of a procedure then ran past its 1 s limit, which ended three loads of the 1,000 and one of the 100 |
| 250 machines | Seconds at 99% alternate with plateaus at 80 to 88%. Not profiled |

## Builds

| Runs | Servers |
|---|---|
| 40 million groups, the cut; 5, 10 and 25 servers | 56c7147, with the longer batch interval in the client, except in the first of each pair of runs at 5 and 10 |
| 50 two-core servers on 5 million groups, the power losses, 1,000 processes | 48b333e |
| `mail-write`, 250 machines, 100 processes | d4cacb9 |

The eight-core generators used ZGC, except while loading. The 1,000 processes had `-Xmx400m` and the serial collector, and
the 100 had `--node-memory 400`.

## The first survey

Several builds from before and after witness skipping, 30 s for each run, with the JIT compiler still at work.

### `mail`, 100,000 groups for each server

| Servers | In budget at 500 a second for each | At 1,000 | At 2,000 | At 3,000 | Per core-second at 3,000 |
|---|---|---|---|---|---|
| 5 | 99.9% | 99.6% | 96.2% | 90.7% | 3,800 |
| 10 | 99.9% | 99.8% | 96.6% | 93.6% | 4,100 |
| 25 | 99.9% | 98.1% | 92.4% | 87.4% | 4,000 |
| 50 | 93.2%, then 99.3% | 94.1% | 77.0% | 75.3% | 4,200 |

CPU per transaction does not grow with the cluster. The tail does. A commit needs all three full replicas to be prompt, and
young collections on these machines took 55 to 77 ms; with more machines, more of them are slow ones. Fifty servers completed
220,000 a second of 225,000 offered, 41% in budget. **The customer's peak is missed by a wide margin.**

### Other runs

| Run | Result |
|---|---|
| Load of 40 million groups on 50 servers | Completed. The result of the peak run after it was not collected |
| `mail-write` on 75 servers | 100,000 a second with no failure, 65% in budget; 200,000 for 120 s with 0.4% failed, 8% in budget; about 280,000 of 300,000 |
| 1,000 processes on 50 machines | Formed; `mail` at 20,000 a second verified, 93% in budget; a site cut stalled its groups 3.1 s and others 3.5 s |
| Power loss of one, two and all sites, clock steps, a slow disk, a destroyed machine; 3 and 5 sites | Four histories, 284,514 operations, no violation. Builds 1905c56 and c272be6, before witness skipping |
| Pacing interval of 1, 2, 3, 4 ms at 1,500 a second for each server | 98.1, 96.7, 96.7, 93.0% in budget, for about the same CPU |
| G1 against ZGC | ZGC was worse in a first comparison. Four later pairs at 3,000 a second gave 89 to 95% for G1 and 90 to 98% for ZGC, which decides nothing |

Under overload, a closed loop of retries took a leader's whole CPU, at 16 refusals for each commit. In an open loop, one slow
node of 50 reached 10 s latencies, because clients retry `OVERLOADED` until their timeout. The client has no window for each node.
