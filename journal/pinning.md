# Pinned threads, and what a wake-up costs

## Problem

The event loop's profile is flat (speed.md), and it had resisted every change to its data structures. One line of a new profile explained
why: `HashMap.get` on a map that was *empty* took 1.3% of the loop in `mail-write`. The map is one object that every commit uses, so that is a
cache miss on the hottest data there is. A replica that the loop had touched a few milliseconds earlier missed again in its sync callback.
So a thread does not find its own cache when it wakes.

On this virtual machine, with other work running, a dependent load took 15 ns within 1 MB, 137 ns within 4 MB, and 306 ns within 1 GB: in effect there is no third-level cache.
Linux moved the loop to another vCPU 90 to 200 times a second, and ran the node's other threads on the same vCPUs in between.

## Method

The affinities of a running five-node cluster were changed from outside every few seconds, on 28 vCPUs. Figures are percent of a core from `/proc`.

## Results

First two of the five nodes had their five busy threads on vCPUs of their own, and their twins (speed.md) had not. `mail` at 110,000 a second,
means of two turns of 4 s:

| Node a | Loop | I/O | WAL | Apply | Workers |
|---|---|---|---|---|---|
| Nothing pinned in the cluster | 67 | 37 | 15 | 28 | 42 |
| Pinned | 61 | 30 | 12 | 24 | 32 |
| Not pinned, and confined with the rest to 18 vCPUs | 71 | 41 | 16 | 26 | 43 |

Then all five nodes, at 140,000 a second. The sum is of the same five kinds of thread, in each of two turns.

| Pinned | Other threads kept off those vCPUs | Sum | I/O |
|---|---|---|---|
| Nothing | | 1,027; 1,088 | 199; 206 |
| The loop | Yes | 1,049; 1,032 | 205; 205 |
| Loop, I/O, first worker | No | 935; 969 | 154; 161 |
| Loop, I/O with WAL, first worker | Yes | 945; 997 | 159; 155 |
| Loop, I/O, first worker, apply with WAL | No | 945; 924 | 162; 161 |
| The same | Yes | 879; 945 | 157; 154 |

The I/O thread gains most. It runs the most code for each wake-up: the kernel's TCP, TLS, HTTP/2 and gRPC.
Keeping other threads away gains little, and would need control over the whole machine, so the product does not do it.

**A wrong guess:** I first confined each whole process to three or four vCPUs. In one turn that saved 12% and in the other nothing, and only 74% and 14% of the
transactions were in budget. The loop then waits behind the node's other threads.

On the quiet 32-vCPU machine, with a trained cache and 200,000 groups, three rounds of 20 s in rotation at de0e89e. Each cell is transactions per core-second and the share in budget.

| Pinned threads | `mail` at 150,000 a second | `mail-write` at 36,000 a second |
|---|---|---|
| 0 | 13,611, 96.0%; 14,119, 98.1%; 14,638, 97.3% | 4,570, 99.1%; 4,777, 98.7%; 5,037, 99.4% |
| **3** | 15,720, 99.2%; 14,816, 98.5%; 17,129, 99.7% | 5,162, 99.2%; 4,575, 98.1%; 5,240, 99.5% |
| 5 | 15,549, 99.1%; 14,267, 97.7%; 16,206, 99.5% | 4,798, 98.3%; 4,637, 99.1%; 5,188, 99.8% |

Three threads gain 15, 5 and 17% for `mail`. For `mail-write` it is 13, -4 and 4%, which is no clear gain: that workload has no workers, and two fifths of its time is in the store.
Five are no better than three. **The five-minute runs on a million groups did not confirm the gain:** 0 and 3% for `mail`, at different rates and not
alternated ([speed.md](speed.md#the-runs-at-dfff658)). With ten nodes on that machine, two pinned threads each made it worse, in one run while the host stole two cores.

## Decision

`pinned_cpus`, off by default. A pinned thread cannot leave a busy CPU. Two nodes, or two containers, that chose the same CPUs by themselves would
halve their capacity beside idle ones, and a process cannot see that. On a two-core server there is nothing to choose.

A thread inherits the affinity of the one that starts it, and the loop starts the workers. Pinning in each thread's own code would therefore also need
an "unpin" in every thread that a pinned one may start, including those of libraries and procedures. Instead one thread reassigns all of them by name
once a second, and no other class knows about it.

## Found on the way: the first minute's pauses

Young collections took 17 to 21 ms for the first 50 s of a node's traffic, and then 7 to 8 ms. The age table showed why: of 13.5 MB in the survivor regions,
6.9 MB was one collection old, 36 KB was two, and the rest was start-up data on its way to the fifteenth. With `MaxTenuringThreshold=2` the pauses of
a 15 s run, 25 s into the traffic, were 5 to 11 ms on average. The p99 of `mail-write` was Q + 18, 27 and, with a core stolen by the host, 36 ms, against
Q + 25 to 33 ms before (not alternated). retirement.md had dismissed this as affecting only the first minute. But that minute follows every restart, and it was part of every short run
by which earlier changes were judged.

## Tried and not kept

| Change | Result |
|---|---|
| `AllocatePrefetchInstr=3`, in case the default non-temporal prefetch evicts new objects early | Loop within 1.2% in four pairs of twins |
| `G1HeapRegionSize=32m`, so that fewer stores cross regions and take the write barrier's slow path | Loop -0.6 to -1.4% in four pairs; in all nothing |
| Frames paced at 1.6 or 2.7 ms also when they are full, now that pauses are shorter | `mail` -2% and -3%; `mail-write` -3% and -4%, for 0.7 and 1.5 ms |
| Iterations of 1.5 ms | `mail` -2%; `mail-write` -6%, for 2 ms |
| Prefetching | [prefetching.md](prefetching.md) |

The two pacing rows were switched every 4 s in one cluster. The host stole about a core in those runs, so the misses (0.2 to 9%) decide nothing, and I left the
latency alone.

## Removed

The gain was mostly in the I/O thread, which the data path no longer uses ([reactor.md](reactor.md)), and the long runs never confirmed it. Pinning was removed without a new measurement.
