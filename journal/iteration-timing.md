# The interval of the loop, and the timing of votes

## Problem

On five two-core nodes, `mail` at 120,000 a second spent 33 µs of each transaction in the loop, the workers and the WAL's thread, with iterations 2 ms apart.
Every iteration pays for up to nine sockets and a sync. A longer interval saves that, but a forwarded write passes five loops, and waited one more interval for the follower's sync.

## Method

Temporary switches rotated the variants every 4 s in one running cluster, on an otherwise idle 32-vCPU machine with one million groups. Each variant had about three turns.
"Foreground" is the loop, the workers, the socket thread and the WAL's thread, in µs for each transaction. The commit "Record the switches of the iteration experiment" has them as a patch, and the next one removes it.

| Letter | Variant | Kept |
|---|---|---|
| S | The leader, and voters that are nearer to it than its majority, delay their syncs by part of their slack | Yes. An earlier form had been lost in a rewrite |
| R | Frames and the WAL are flushed before the rows of reads are fetched | Yes |
| W | The sync that a remote leader waits for wakes the loop, which sends the vote at once | Yes |
| E | The sync starts right after the peers' frames, so that it may end before the flush | No: no better than W, and a second sync in each iteration if sites are near |
| N | Clients send no [direct commits](direct-commits.md) | No. I expected their 20 sparse connections to cost 3%, and saw no gain |

| Two-core nodes, 120,000 a second | Foreground | Of that, WAL | Late writes, %: lower quartile; median second |
|---|---|---|---|
| 2 ms | 33.4 | 3.5 | 2.9; 3.0 |
| 2 ms, S W | 32.6 | 3.1 | 2.5; 3.5 |
| 2.5 ms, S R W | 27.7 | 2.7 | 2.8; 4.5 |
| 3 ms, S | 27.2 | 2.4 | 3.5; 4.8 |
| 3 ms, S W | 28.9 | 2.6 | 4.2; 5.7 |
| **3 ms, S R W** | 27.5 | 2.3 | 2.5; 2.8 |
| 3 ms, S E R | 28.0 | 2.9 | 3.5; 5.1 |
| 3 ms, S R W N | 29.0 | 2.6 | 4.5; 4.9 |

So the interval saves about 5 µs of 50, and S about 0.4. The last column has a floor of 2.5 ([below](#a-floor-of-late-requests)) and is noisy, so it only suggests that R and W pay for the longer interval.
A loop thread that was replaced during a turn is missing from that turn, which makes some rows low by up to 2 µs. A second run, on a later build, gave 33.6 at 2.2 ms and 31.8 at 3 ms.

`mail-write` at 40,000 a second had 78.7 µs and 0.03% late at 2 ms with S R W, 72.2 and 0.8% at 3 ms, and 68.7 and 0.7% at 3 ms with S alone.

## An interval that follows the load

A fixed 3 ms would pace a node from 333 iterations a second on, and triple the latency of closed-loop clients. The former default, 6 ms divided by the processors, gave each of ten members on one machine 1 ms.
The interval is now three times the mean iteration, between 1 and 3 ms.

At 4,000 transactions a second for each node, on a busy machine, the foreground was 132 µs at 1 ms, 107 at 2 ms and 101 at about 2.8 ms. Late writes in the median second were 1.3, 1.3 and 6.6%.
That is why the factor is three, which gives about 2 ms there, and not the four that I began with.

## When the loop runs jobs itself

I expected a lower threshold than 75% of the interval to shorten the tail, because 92% had tripled the late writes at 150,000 a second. It only cost CPU time.

| Threshold, two-core nodes at 120,000 a second | Foreground | Late writes in the median second |
|---|---|---|
| 25% | 31.8 | 6.3% |
| 50% | 31.8 | 5.6% |
| **75%** | 29.4 | 5.7% |

Above the threshold, the loop still runs up to eight procedures, and waits an eighth of an interval for workers. Forwarded writes are decoded late in an iteration, and would otherwise miss its flush. That was not timed alone.

## Smaller changes

Three equal sites ran different builds or options at the same time, with every group on all three. Unchanged threads agreed within 2%. One run for each group of rows, in µs without the compiler.

| Change | Changed against unchanged | Kept |
|---|---|---|
| No second count of an entry's mutations, no stream for each read, the shared shard record, no look-up of a zero term | 51.2, 51.9 | Yes |
| Payloads under 4 KiB are copied into frames and the WAL, and not referenced | 50.9, 51.2; the WAL's thread 3.46, 3.72 | Yes, at 2 KiB |
| The JVM's default inlining | 48.6, 48.8, and 70% more compiling | No |
| The parallel collector | 47.6, 48.8 | No: its full collections |
| Huge pages for class metadata | 48.6, 48.9 | No |
| Netty without leak detection and access checks, and non-temporal allocation prefetching | 48.9, 48.9 | No |

## Whole runs

One run each, of 30 to 100 s after a warm-up of 15 to 30 s, most with rotating variants. All verified.

| Run | Per core-second | Writes in budget | Loop and workers; socket thread; WAL; apply; checkpoint; RocksDB, µs |
|---|---|---|---|
| Two-core nodes, 120,000 | 22,187; 22,124 | 93; 92% | 26.5; 0; 2.8; 2.0; 7.5; 1.7 |
| Two-core nodes, 150,000 | 23,702; 20,800 | 77; 38% | 26.4; 0; 2.1; 1.9; 7.1; 1.8 |
| 300,000, one member a node | 25,037; 20,656 | 59; 5%, with 457,615 failures | 19.6; 6.6; 1.4; 1.7; 7.3; 1.6 |
| 300,000, two members | 19,020; 18,617 | 52; 65% | 33.4; 0; 2.4; 2.3; 7.9; 1.4 |
| 300,000, three members | 16,557 | 0%: the generator's heap filled in the warm-up | |
| `mail-write`, 40,000 | 7,876 | 99.5% | 39.6; 26.8; 6.7; 7.3; 31.5; 9.5 |
| `mail-write`, 55,000, with 3.7 vCPUs of steal | 5,766 | 44% | |

The threads are those of the first run. The second runs had an inline threshold of 25 to 50% in most turns, no shedding, later features and another host, so I cannot divide their loss among these.

**The roofline is 24 µs, the target 33, and 150,000 a second cost 42.** The foreground no longer falls with the rate: it is 27 to 28 µs from 120,000 to 300,000 a second. So the rest is work for each transaction, and its profile is flat.
With one member, site c's loop is at 92 to 98% at 300,000 a second, so a young collection of 12 ms every 4 s leaves a backlog. Two members need 21 of the 32 vCPUs with the generator, and each transaction then costs a quarter more.

## Not built

| Option | Reason |
|---|---|
| Followers fold their rows later | A memtable has about 100,000 commits to 65,000 of a node's 600,000 groups. Folding eight together would visit about 370,000 groups instead of 520,000, and write each memtable once more. I estimate under 1 µs |
| One replication path | It removes code, and no cost: a healthy cluster commits in batches |
| Accepts decoded on the socket thread | 3.5% of the loop at the peak. The next thing to try there |
| One RocksDB key for a group's header and root | Up to 1 µs |

## A floor of late requests

After a load of one million groups on two-core nodes, 2.5 to 5.5% of the home reads and of the writes were late by one round trip in every second, however idle the nodes were.

| Guess | Result |
|---|---|
| Shed shards that are never taken back | Wrong. The floor stayed with shedding disabled |
| A client that fails over does not name its site, so another site becomes the home of a new group | True by the code, and fixed. No run showed it |
| An overloaded load, or an overloaded warm-up, on equally fast nodes | No floor in three runs |
| **One node is slower than the others during the load** | Reproduced by giving site c a third of a core, with shedding disabled |

Site c fell behind, went on standby, and forwarded its clients' commits. The node that received one made its own site the home, for good: b created 3,844 of c's 30,000 groups, and c never led them.
The home of a new group is now the site at which its commit entered the cluster. A group that is created while that site is suspected still gets another home.
I infer that the same happened on the two-core nodes, where c stores every group. All their figures above have that floor.

## The final build

One run each, with no switches; [Performance](../docs/performance.md) has the figures.

- **The fix did not put the two-core nodes in budget.** Site c shed shards during a load of 85 s, and had won 133,000 elections at its end, against b's 300,000. Late writes then fell from 52% to 6% in 50 s,
  presumably as c took its groups back one election at a time. I did not check their homes. The load took 48 to 85 s in five runs, the later builds being slower; that may be a regression, or the hosts.
- **3 ms may be too long for one member with a socket thread.** At 200,000 a second, 3 to 6% of the writes were late throughout, with iterations of 2 ms, of which the inline jobs are a part.
  An earlier build at 1 ms kept 99% in budget for 8 s on 600,000 groups, with 9.5 cores instead of 8.0. Measure 2 ms there next.
- `mail-write` cost 151 µs against 127 in the first run. Checkpoints and RocksDB took 52 instead of 41, in a longer run, and the foreground 82 instead of 73, with a shorter interval.

## Back to 2 ms

The floor of late requests had hidden what 3 ms costs. I rotated the interval and the inline threshold every 4 s again, on one million groups, with three or four turns for each cell.
Cells are the foreground in µs, and the late writes in % as the median second and the mean. "Workers" is a threshold of 0.

| Nodes, rate | Steal | 3 ms | 2 ms | 2 ms, workers | 1.5 ms | 1 ms |
|---|---|---|---|---|---|---|
| One member, 180,000 | 0 | 27.3; 3.0; 3.2 | 30.1; 1.4; 1.9 | 34.6; 0.5; 1.1 | | 36.5; 0.4; 0.5 |
| One member, 234,000 | 0 | 26.4; 9.8; 20 | 27.5; 1.3; 2.0 | 30.5; 1.7; 1.5 | | 32.9; 0.8; 1.1 |
| One member without a socket thread, 150,000 | 1.4 | 32.7; 24; 23 | 38.9; 5.6; 10 | | | |
| Two members, 220,000 | 0.8 | 33.9; 3.7; 5.5 | 37.9; 7.6; 11 | 46.8; 7.9; 8.0 | | 48.3; 4.5; 5.6 |
| Two members, 286,000 | 0.8 | 32.0; 3.8; 5.2 | 37.0; 7.5; 12 | 38.0; 5.3; 9.0 | | 40.5; 8.7; 11 |
| Two-core nodes, 90,000 | 0 | 31.7; 1.5; 2.0 | 38.3; 1.4; 1.8 | | 41.6; 1.5; 1.6 | |
| Two-core nodes, 120,000 | 0 | A thread is missing; 0.8; 2.3 | 30.9; 0.6; 0.7 | | 31.3; 0.6; 0.8 | |
| Two-core nodes on another host, 125,000 | 0.1 | 31.7; 14; 19 | 32.8; 4.7; 14 | | | |
| The same, 150,000 | 0.1 | 32.4; 73; 59 | 31.9; 47; 53 | | | |
| `mail-write`, one member, 40,000 | 0.1 | 92.3; 1.2; 3.3 | 97.6; 0.4; 2.6 | | 100.4; 0.2; 0.4 | |

**3 ms was wrong.** Near capacity it saves about 1 µs, and no run kept 99% of its writes in budget with it. Two members were not in budget at any interval. The interval is now between 1 and 2 ms.

- **The slower load was the hosts.** One build loaded the two-core nodes in 58 and in 70 s, and nodes with one member in 38 and 50 s.
- **The floor on two-core nodes comes from the load.** With 16,000 groups in progress, site c sheds shards, and had won 160,000 of its 200,000 elections at the end.
  It won the others in the next 60 s of traffic, and each delayed a request by a round trip.
- `mail-write` at 50,000 a second had WAL syncs over 16 ms in its last 9 s, and most writes were late then. Five nodes share one disk.

## Faulty variants of the vote timing

V is `VoteTimingScenarioTest`. It bounds the mean commit at 47 ms of simulated time, with a majority 40 ms away; the real code takes 43.6 ms.

| Variant | Caught by |
|---|---|
| A delayed vote, or an urgent one, is sent without its sync | A node's invariant in V; each fails 19 of seeds 1 to 24 |
| Each delayed vote restarts the delay | V, 75 ms under a stream of writes |
| A delayed vote sets no deadline; the delay ignores the slack | V, 51 ms for single writes |
| The farthest voter delays its sync too | V, 49 and 54 ms |
| No sync is delayed | `ProposalBatchScenarioTest`, by the leader's count of syncs |

The simulator does not pace its loop, so it cannot show a lost wake-up after an urgent sync.

## Two more attempts at the tail, and the comparison with 0.5.0

A young collection stops a node for 6 to 11 ms every 3 to 8 s, and I took it and its backlog for most of the remaining late writes. None of these was kept.
The commit "Record the switches of the backlog experiment" has the first two as a patch, and the next one removes it.

| Change | Result |
|---|---|
| Jobs go to workers in an iteration that begins over 1.5 intervals after the previous one, so that a backlog drains sooner | Late writes in the median second: 2.2% against 1.1% with one member at 200,000 a second, and 0.1 against 0.0 on two-core nodes at 115,000 |
| A young generation of 3.7 GB instead of 1.8 | One run each: 17 pauses in 108 s with a median of 11 ms, against 28 in 96 s with 8 ms. Late writes were 0.5% against 0.4% at 1 ms, and 1.1% against 1.4% at 2 ms |
| G1 regions of 16 MB instead of 1 | Median pauses of 5.6 and 6.1 ms against 6.7 and 6.2, on one site of a busy machine |

What did help was a gentler load. With 2,000 groups in progress it took as long, site c shed nothing or little, and the two-core nodes kept 99.15% of their writes in budget at 115,000 a second, in the median second all of them.

I expected the last round's steps to show against 0.5.0, whose known figure was 17,800 per core-second at 70,000 a second. **They did not.** That figure was for a lower rate. At 110,000 a second, alternating, in µs:

| Thread | 0.5.0, 40 s | 0.6.0, 180 s |
|---|---|---|
| Loop | 21.4; 19.5; 18.2 | 28.6; 28.2; 26.9 |
| Workers | 8.7; 7.7; 7.3 | 1.1; 0.7; 0.5 |
| WAL | 3.3; 3.1; 3.0 | 2.8; 2.5; 2.5 |
| Checkpoint | 7.8; 5.4; 5.2 | 7.9; 6.7; 6.6 |
| RocksDB | 1.4; 0.9; 0.9 | 1.9; 1.4; 1.4 |
| The WAN proxy, which is not counted | 3.6; 3.5; 3.5 | 5.4; 5.3; 5.2 |
| Site c's loop, % of a core; in the run queue | 52, 12; 50, 9; 46, 10 | 71, 4; 69, 2; 69, 2 |

The runs of 0.5.0 were shorter for lack of machine time, which favours its store. The foreground has no such excuse: 0.6.0 takes 1.2 to 1.7 µs more in the two quiet pairs.
The proxy's time suggests about 50% more sends, perhaps from the urgent votes and the direct commits. That is the first thing to count next.
Jobs on the loop shortened its wait for a CPU and the tail, but leave it less headroom: 0.6.0's first run was overloaded in its last 8 s.
