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

## The peak on 25 servers

Build bf102fa1, with the method and the table of periods in [docs/scale.md](../docs/scale.md#the-peak-with-40-million-groups). It predates "End a standby within the length of its outage",
"Let a client queue requests for half of their timeout in a passing overload" and "Limit the loop's interval to 2 ms". None of those has run at this size.
The machines were shared and their network tunnelled. The run took 136 core-hours, of which about 25 were idle waits that I could have avoided. Loading took 9 minutes.

**The answer to the second question is no.** 29,857,618 of 383 million transactions failed: 29,510,531 as `OVERLOADED`, 178,939 `DISK_FULL`, 83,084 unknown outcomes, 70,877 `NO_MAJORITY` and 14,187 `UNAVAILABLE`.
The whole run served 7,090 per core-second.

| | 0.5.0, on other machines | This run |
|---|---|---|
| Cores withheld from a server, mean | 0.6 | 0.3 |
| Before the cut: failed; in budget, all and writes | 212,933; 64%, 36% | 0; 81%, 42% |
| The cut's first 90 s: failed | 228,955 | 0, and none in its first 230 s |
| Per core-second | 8,100 over its 450 s | 10,400 before the cut, 9,300 during it |
| After the return | 269,912 failed in 240 s, after a cut of 90 s | 1.4 million in 210 s, after a cut of 600 s |

The hosts were quieter this time, so the first rows do not show a gain of the code by themselves.

The I/O skeleton ran first, at the same rate for 30 s. It answered every request on 0.41 cores a server, which is 29,000 per core-second. Three generators saw 94 to 95% in budget and 80% of the writes; the fourth saw 56% and 40%.
An earlier run of it was void, because my script stopped its nodes before the generators had ended.

Only a small volume of each machine could lose unsynced writes. So the server that lost power had its WAL and RocksDB files there, and its page files kept everything. Its sync watermark was deleted, as by a reboot.

### What failed, in order

1. **The live sites had no margin.** One node of site a had its event loop busy for 81% of the time before the cut, and for 88 to 94% during it, while the process used only 1.1 to 1.6 of its four cores.
   Site b shed shards to a, and a node of d that lost two cores to its host was on standby. From second 328, bursts of up to 20 s failed.
   A profile of another node of a, after the return, was flat: finishing an iteration 31%, peers' frames 22%, clients' requests 21%.
2. **The catch-up was limited by its sources.** A node of c streamed 2,000 to 5,000 groups a second with its own loop half idle. Its share of the lagging groups needs about 12,000 to end in five minutes.
   Each node of c also had 19 million unread changes, since every voter lists every write. With no traffic, the cluster's count fell by only 20,000 to 60,000 a second for six minutes, and later by 400,000. It was at 69 million when the machines were returned.
3. **The return costs the sources more than the outage.** On that node of a, the process went from 1.5 to 2.4 cores, headers written from 12,000 to 21,000 a second, and the disk's growth from 15 to 43 MB/s.
   RocksDB's estimate of pending compaction grew from 0.2 GB before the cut to 2.7 GB at its end, and to 6.3 GB 90 s later. Compaction then took about 0.6 cores on most nodes.
4. **The disks filled,** from about second 950. Three nodes went down to 0 MiB despite the reserve of 1 GiB; I did not trace which writer passes it.
5. **The power loss and the destroyed server hit that state.** With full disks in two other sites, 614 shards had no majority. So they test correctness only.
   At second 1,220 I restarted seven nodes and moved 6 GB of each one's page files to the other volume, so that the verification could run.
6. **Nodes saved over 7,000 copies of groups,** although no disk was rolled back. The first 438, which I listed, began 3 s after the empty server ran, and those that I read had the cause `unverified_history`. That is the known issue
   `rebuild_during_outage_reports_copies`, at a size that no operator can inspect.

During the cut, most nodes also listed groups that the scrubber could not compare as problems in `status`.

### The 21 late messages

The verifier waits until no node has reported a queued message for 30 s. It then found 21 mailboxes that each lacked one delivery, and scans confirmed that. I first feared a loss.
So I kept the machines for six more minutes, and polled the 21. **Each got exactly one more change, a delivery,** between 5 and 10 minutes after the traffic had stopped. Every `status` in that time showed no queued message.

`outbox_group_count` counts only the groups that a node leads and is dispatching. A sender with no active leader is not counted until a background visit resumes it.
That these visits waited behind the catch-up is my inference: the senders are unknown, and the last deliveries came as the catch-up sped up. 20 of the 21 receivers were in the shards of the server that lost power, some of which had lacked a majority.
`KopraQueueDelay` uses the same dispatcher's figures, so it would not fire either. The fix is to count the outbox work index, and to check the priority of its visits. Neither is done.

### Wrong guesses

- That site c's disks would be the limit. I moved their RocksDB files to a second volume, and they ended with over 5 GB free. The other sites filled, with the entries that they retained for c.
- That the catch-up would end in 330 s, after which I scheduled the power loss. I saw that it would not, and kept the schedule, since the disks would not have lasted longer.
- That the cut had passed, after 40 s without a failure. The first came after 238 s. A run with a cut of 90 s would have reported none in the cut.

## 1,000 nodes

Build 26959138a, on shared machines with a tunnelled network; [docs/scale.md](../docs/scale.md#1000-nodes) has the method. It took 76 core-hours.

**No transaction of 2,989,850 failed, and the run verified.** An idle node cost what it costs among 100. `status` missed its 2 s.

| Seconds | Event | In budget: all, writes | Slowest | Server cores |
|---|---|---|---|---|
| 0 to 10 | | 96%, 83% | 0.4 s | 140 |
| 10 to 40 | One node is killed | 94%, 75% | 2.0 s | 143 |
| 40 to 70 | It has restarted | 95%, 80% | 0.6 s | 140 |
| 70 to 73 | Site c is cut off | 79%, 40% | 2.5 s | 133 |
| 73 to 110 | | 93%, 74% | 1.5 s | 134 |
| 110 to 145 | It returns, and repairs 46,000 groups in 6.5 s | 94%, 80% | 4.0 s | 142 |
| 145 to 205 | Ten nodes are added | 89%, 68% | 1.1 s | 152 |
| 205 to 300 | The moves end by second 222, after 59 map versions | 97%, 87% | 1.1 s | 135 |

- The machines used 4.7 of their eight cores with the tunnels, and their hosts withheld 0.4. So 30 machines might have been enough.
- `status` took 3.6 to 4.6 s without its cache, and 2.9 to 3.3 s with it. The command itself used 4.2 s of CPU time, so the client is the first thing to profile. With site c cut off it took 10.4 s.
- 30 s after `init`, nodes had 71 connections at the median, those of site a about 200, and one 1,374. Two minutes later the median was 50. I did not trace the excess. I had expected the handshake timeouts of the starved 100
  to prevent a start at this size, but the cluster was fully replicated 22 s after `init` returned.
- Ten `node add` commands took a minute, one after another.
