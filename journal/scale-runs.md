# 1,000 nodes, and the peak through a ten-minute outage

[docs/scale.md](../docs/scale.md) has the figures. [scale.md](scale.md) has the runs of earlier releases.

## The questions

These were written before any machine was borrowed.

1. **Do 1,000 real nodes survive the loss of a node and of a site, and take ten more, with no failed request?** Does `status` take 2 s, and does an idle node cost what it costs among 100?
   The simulator has 1,000 nodes, but no handshakes, sockets or CPU time. One 32-core machine cannot carry them: 100 idle processes take 5.8 cores and 24 GB, so 1,000 need 58 cores and 240 GB before any load.
   100 cold processes saturated 10 cores while they connected and loaded. So the smallest cluster that I expect to carry 1,000 has about 0.3 cores for each: 40 machines with eight cores.
2. **Do 25 four-core servers with 40 million groups carry 300,000 transactions a second through a ten-minute outage, a power loss and a destroyed server, with no failure and no wrong answer?**
   Release 0.5.0 failed 0.53% with a cut of 90 s, and served 8,100 per core-second. The targets are none and 16,000. The rows and retained entries take over 300 GB, and one 32-core machine is saturated by this outage at 200,000 a second.

## 100 processes on one machine

Build bf102fa1, five sites of 20 nodes on loopback with no delay. Each node had `-Xmx320m`, the serial collector, C1 only and `storage_memory_mib: 48`.
Other programs used more than half of the machine's 32 virtual CPUs, so the times are upper bounds.

**The first attempt was void.** The nodes got only 6 to 10 cores, and the load of 10,000 groups ended after the start time. It did show what cold nodes do without CPU time:
after `init`, 8,100 handshakes passed their 5 s timeout and were repeated, and the cluster needed 70 s to become fully replicated. It did recover unaided.

In the second attempt they got 16 cores. `bench outage` ran at 1,000 a second on 5,000 groups. **None of 209,000 transactions failed, and the run verified.**

| Seconds | Event | In budget | Slowest |
|---|---|---|---|
| 10 to 40 | One node is killed | 99.0% | 1.6 s |
| 40 to 70 | It has restarted | 99.6% | 0.2 s |
| 70 to 110 | Site c is paused | 96.8% | 2.0 s |
| 110 to 140 | It has resumed, and catches up in 4.7 s. Ten JVMs start | 91.3% | 1.1 s |
| 140 to 210 | Ten nodes are added | 61% | 2.4 s |

The run ended with 768 moves left, 100 s after the first `node add`. An idle node took 5.8 and 6.5% of a core in the two attempts, 240 MB, and 56 and 58 connections at the median, with 100 at most.
**That is over three times the 1.7% of release 0.1.0.** A node now has 16 peers instead of 4 ([assignment.md](assignment.md)), and these nodes had no optimizing compiler. The two causes were not measured apart.
`status` took 2.2 to 3.3 s, and 7.5 s with a paused site.

A rehearsal with 20 nodes on about three cores failed 522 of 42,000 transactions after five nodes were added at once. The moves alone saturated those cores, also after the traffic had ended.
In two profiles of 100 samples, about a third of the event loop's time went to parsing and merging the term tables of received frames.
