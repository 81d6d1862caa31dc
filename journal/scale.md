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

Only cutting packets helped, so the next round went on with that.

## Fewer packets

### Method

Five two-core servers and a four-core generator, `mail` at 4,000 a second for each server on 100,000 groups, G1. A temporary
switch (0801150, a later rebuild of it, removed by the next commit) changed a setting in all running processes every 10 s, and each setting had three
or four turns. Packets are those of the cluster's interface, and CPU is in percent of one core of the machine's 200, both as
the mean of the servers. Compare only within a table: in one run the same work took 55% on one machine and 133% on its twin.
Unless a line says otherwise, the client wrote every 3 ms, as it does with four nodes in a site.

### What the packets were

Before the changes, with the client at 1.5 ms, a server sent about 3,000 packets a second and received 3,200. The tunnel's threads
took 51%. Over all runs that is **80 to 115 µs for each packet**, and about 50 µs on the quietest machine.

| Kind | Finding |
|---|---|
| Live frames and client batches | Nearly all data segments: one for each peer in most iterations |
| Pure acknowledgements | Four for ten frames |
| HTTP/2 window updates, pings and keepalives | 24 to 31 segments against 10,000 to 13,000 on a connection. A fixed window already turns gRPC's bandwidth probes off |
| Several segments for one frame | Not at this size: the MTU is 60,000, and a flush is one system call |
| Heartbeats and leases | At most 20 frames a second for each peer, by their schedule |
| Frames with only retirement notices | They already wait 20 ms for an urgent frame |

So there were no useless packets apart from the acknowledgements. Frames were too small.

### Each change by itself

| Each line adds to the one above | Packets in, out | Tunnel | Machine | In budget, each turn |
|---|---|---|---|---|
| Before | 2,614, 2,670 | 51 | 137 | 94.2, 89.9, 96.8, 95.0 |
| [One connection](peer-connections.md), and [fewer client wake-ups](client-transport.md) | 2,347, 2,401 | 47 | 131 | 93.5, 93.2, 97.8, 94.6 |
| Live frames leave together every 3 ms | 1,672, 1,751 | 38 | 120 | 97.8, 97.1, 96.1, 95.7 |
| Commit responses wait up to 3 ms | 1,599, 1,601 | 37 | 120 | 91.0, 96.2, 99.1, 97.0 |
| Not kept: frames every 4 ms | 1,399, 1,403 | 34 | 122 | 96.3, 93.0, 95.0, 96.5 |
| Not kept: 3 ms, and iterations of 1.5 ms | 1,482, 1,469 | 34 | 123 | 92.0, 93.5, 88.6, 88.1 |

The generator of that run had 60% of steal time, and compactions fell into the last line's turns. On another cluster, with the
sockets on the loop's thread, everything together (and Reno) gave 98.8, 99.2 and 99.6% against 94.7, 91.8 and 98.8%. In a fourth turn a
machine was lost, and they gave 94.5 and 91.1%. On 25 servers at 2,000 a second each, pacing did nothing for the budget: 94.6%
without, 94.2% with frames paced, and 94.5% with responses too. Paced responses save the generators 8% of their packets.

### On one large machine

**Pacing costs a write 3 to 4 ms.** `mail` at 150,000 a second on a quiet 32-vCPU machine, one run of 12 s each:

| Paced | Per core-second | In budget | Write less Q: p50, p99 ms | Cores: I/O threads, proxy |
|---|---|---|---|---|
| Nothing | 15,127 | 99.74% | 9.7, 24.6 | 1.71, 1.0 |
| Responses | 15,270 | 99.36% | 10.1, 30.2 | 1.72, 1.0 |
| Responses and frames | 16,366 | 99.22% | 13.4, 28.4 | 1.31, 0.6 |

That is 8% less CPU for three times the misses, and on a slightly busy host 140,000 a second kept only 97.8%. I had expected
the gain of the small machines, but these frames already held dozens of messages. So a node now sends as soon as 32 messages or 4
responses wait (cd6ccce). By my count a two-core server reaches that only near 6,000 a second. The limit has no run of its own
here; [performance](../docs/performance.md) names the build of each later figure.

`mail-write` at 27,000 a second went from 4,179 to 5,285 commits per core-second with all changes before that limit, at 99.6% in
budget both times. About half of that gain was a quieter host and less compaction. Its generator went from 4.8 to 1.7 cores
([load-generator.md](load-generator.md)), and its proxy, which is unchanged and forwards fewer chunks, from 0.7 to 0.4.

Light load is below the thresholds: at 1,000 a second, p50 went from 0.58 to 0.54 ms for a read, and from Q + 2.13 to Q + 2.03 ms
for a write.

| Also tried | Result | Why not kept |
|---|---|---|
| An interval for each link, not one for all | 123% against 121% | No better, and one wake-up serves all links |
| Netty on the loop's thread, again | The two threads took 35% apart and 32 to 34% together, in different runs | No clear gain, as before |
| With that, every job on the loop | 94% against 103%, and 97.1% against 95.8% in budget | A cold read or a slow procedure would stop the node. It bounds what any cheaper hand-off can gain |
| Reno for BBR, the machines' default | 91.2% in budget with both, 100 s each | `ss` did catch BBR's probe, which holds a connection to 4 segments with data waiting, but it does not show in the result |
| `SCHED_IDLE` for the compiler, compaction and the store | 97.5% in budget against 97.1% | Within the noise, as before |
| A 0.3 ms scheduler slice for the other threads | The same waits for a core: 25% against 24% for the loop | No gain |

### Old against new on 25 servers

Both builds ran side by side on the same 25 two-core machines, and took turns under three five-core generators: 300,000 groups,
30 s for each run. The new build also has the store's changes of that time, and compiles every branch, which costs 6 to 8% of CPU.

| For each server | In budget: 879dd19, 9421d41 | Packets out | Machine | Server |
|---|---|---|---|---|
| 1,000 | 97.3, 96.6% | 2,287, 2,044 | 105, 101 | 51, 52 |
| 2,000 | 92.8, 95.2% | 2,982, 2,334 | 122, 119 | 60, 62 |
| 4,000 | 66.8, 81.1% | 2,777, 2,175 | 154, 140 | 87, 83 |
| 6,000 | 61.9, 68.8% | 2,763, 2,098 | 157, 152 | 94, 95 |

These machines were slower than those of the earlier runs, where 56c7147 kept 99.4% at 1,000. Servers had 5 to 12% of steal
time on average and one had 58%. At the two low rates one generator saw 2 to 6 points less than the other two, which agreed on
98.3 to 98.7% at 1,000 for both builds. At 6,000, 0.39% and 0.08% of the transactions failed.

### The arithmetic of the miss

A write from another site makes five passes through nodes and six through tunnels, and has 25 ms. At 4,000 a second a thread
waits 0.1 to 0.4 ms for a core at each wake-up, and a pass has about seven wake-ups. Writes at the home took 10 to 15 ms more than Q at
p50 on machines that were 100% busy, and 20 to 30 ms more at 130 to 140%. So 99% needs every machine below about 100%.

| At 6,000 a second, on 25 servers | CPU |
|---|---|
| Tunnel: 4,350 packets | 46 |
| I/O thread and WAL, which follow packets and iterations | 26 |
| Loop, workers, store and compaction, which follow transactions | 64 |
| Compiler, collector and the kernel's other work | 16 |
| All | 152 |

**Without the tunnel and the I/O thread, these machines would still be at 87%**, and those of site c, which holds every group, at
about 100%. The same code took 26 to 55% in all
on the one quiet machine, at 4,000 a second. The remaining factor is in the machines, whose caches and cores are shared, and in
the cost of a transaction ([speed.md](speed.md)). Fewer clients for each node would help too: over two fifths of the packets above were the
generators'.

## One-core servers

The 250 machines kept 89% in budget at only 40 transactions a second each. Writes are a fifth of `mail`, so plateaus at 80 to 88%
are what appears when most writes miss and the reads pass. There was no machine time to repeat the run, so this looks for the cause on five.

### Method

Two clusters of five one-core servers ran side by side with different options, under one two-core generator that used only C1.
Build 4527150, G1, a 250 Hz kernel. Every cold run had new processes and empty disks, and 10 s of warm-up after its load. CPU time and
run-queue wait come from each thread's `schedstat` once a second, in percent of the core and as the mean of five servers.

### The compiler takes the core from the event loop

The first run with the defaults, at 40 a second for each server on 5,000 groups:

| Measured seconds | In budget | Machine | C2 | Loop: CPU, wait | I/O thread: CPU, wait |
|---|---|---|---|---|---|
| 0 to 15 | 97.2% | 56 | 29 | 5.7, 9.3 | 6.5, 11.3 |
| 15 to 30 | 99.6% | 36 | 11 | 4.9, 6.6 | 4.9, 6.6 |
| 135 to 150 | 99.6% | 26 | 4 | 3.7, 4.2 | 4.3, 4.2 |

In the second run one machine had 6% of steal time and needed about half as much CPU again as the others. Its cluster kept 99.1% in the
seconds when the compilers took under 2%, 94.9% when they took 20 to 40%, and 90.2% above that. Writes miss first: the worst cold run
at this rate had 64.6% of them in budget, and 98.5% of the home reads. All nodes get the same traffic, so I infer that they reach a compile
threshold together, which would make plateaus and not an even loss.

| Option, 150 s on 5,000 groups | In budget | First 15 s | Load, s | Loop and I/O thread, CPU |
|---|---|---|---|---|
| Defaults, on each set of machines | 99.46, 98.07% | 97.2, 91.8% | 11.6, 16.9 | 9.1, 10.6 |
| Build d4cacb9, as on the 250 | 99.56% | 98.2% | 11.2 | 9.3 |
| `create-cache --nodes` | 99.62% | 97.5% | 12.4 | 8.1 |
| Compilers at nice 19 | 99.48% | 99.4% | 23.3 | 9.5 |
| C1 only | 99.58% | 99.9% | 8.2 | 13.4 |

These are single runs, and the machines differ by more than the options do. C1 alone has no bad start, but costs a quarter to a half more
for good, and had collections of up to 140 ms on the nodes within seconds of each other. The cache does not remove the
first burst of C2. In two more cold pairs on 1,000 groups, it cut the loop's CPU from 6.1 and 6.0 to 3.8 and 4.1, and the compilers' from 21 and 19 to 14 and 16.
It was created on another machine, and is valid wherever the JDK and the jars have the same paths and times.

### A lower priority for the compilers: not kept

`-XX:ThreadPriorityPolicy=1 -XX:CompilerThreadPriority=19`; the second option does nothing without the first. Cold, 45 s on 1,000 groups, with the
two sets of machines swapped after each pair:

| Rate for each server | Measure | Defaults | Nice 19 |
|---|---|---|---|
| 40 | In budget | 92.5, 96.1, 97.0, 96.8% | 98.5, 98.6, 99.2, 99.0% |
| 40 | Loop's wait | 11.0, 9.5, 9.5, 8.6 | 6.2, 6.3, 5.9, 6.2 |
| 200 | In budget in the first pair, with 11% of steal time | 72.0%, none failed | 60.1%, 6,364 of about 45,000 failed |
| 200 | Compilers' CPU on the node where it was lowest | 29, 27 | 1.3, 1.5 |

The pairs at 40 establish the cause, since only the compilers' priority differs. But **a saturated node then never warms up**: its cold code
uses the whole core, so nothing is compiled, so it stays saturated. One node's loop took 30% against its peers' 12 to 20%, and its site had no
transaction in budget. A node that restarts under load is in just that state, and a few points in its first minute at light load are not worth it.

Nice 5 may be a compromise. In one pair at 200 its compilers got at least 22%, as with the defaults, and in one at 40 the loop waited 7.7 against 10.1.
That is too little to change a default. Also not tried: lowering only C2, which no JVM option does, and [less inlining](cold-start.md).

Two mistakes in the procedure:

- The generator's files of the last five pairs were not collected before the machines were released. So the second pair at 200, nice 5 and the
  two short pairs of the cache have only the servers' figures.
- The nice 19 run at 200 failed its verification. The next run's script had replaced the cluster with an empty one at the same addresses, when
  861 of 1,000 groups were verified. The first violations that it lists are groups with no changes at all, which is what that cluster held.

### What else was suspected

| Suspect | Measurement | Verdict |
|---|---|---|
| Many minutes in the interpreter | The loop's CPU fell only from 5.7 to 3.7 in 150 s, and 99% returned 45 to 90 s after the start | Wrong guess. The compiler's bursts hurt, and slow code hardly does |
| The trap limits of 0 | d4cacb9 has none, and missed on the 250. Here C2 took 6.8 without them, and 8.0 and 9.2 with them | Not the cause |
| G1 on one core | No safepoint in any measured time of a cold run with the defaults. The first young collections came after about four minutes, and took 125 to 162 ms | Under 0.1% of a node's time. The serial collector was not tried |
| New connections: a queued message goes to any node of the site, so each of the 250 starts with about 0.8 TLS handshakes a second | The generator opened that many to each node in alternate periods of 15 s. Each cost the I/O thread 10 ms. 99.1, 99.4 and 99.9% with them; 99.8, 99.3 and 100% without | Small. The dialing side was not imitated |
| Heartbeats | A node has four peers at either size | Included in all figures above |
| The generator, whose requests each need a packet at 40 a second for each connection | Its machine took 0.45 cores at 400 a second and 1.35 at 2,000, with C1 | Open. That extrapolates to 6 cores at 10,000, and it polls 250 nodes at once every second |

So the miss of the 250 has the signature of cold compilers, but five servers at its rate fell to 90% only for 15 s at a time, and the rest of the gap is not
explained. Slow machines widen it, and 250 have more of them. A repetition should warm up for three minutes, use the cache, give the generators
at least 16 cores, and record their CPU and steal time.

## What limits the other runs

| Run | Cause |
|---|---|
| Catch-up | The estimate of lagging groups fell from 44 to 40 million in the first two minutes, and to 5 million in the next two and a half. In the slow part a returning node's loop was 46% busy, and it advanced at about `RepairPacer`'s minimum rate. I infer that the machines' ordinary delay exceeds the pacer's fixed 15 ms. Why it then sped up was not examined |
| The cut | The neighbor site serves twice the traffic, with its loops 46 to 70% busy. Three generators saw 84% in budget, and two on degraded machines 68 and 79% |
| `mail-write` | The central site applies every commit, 30,000 a second on each node. The busiest such machine used 335% of 400, and G1 paused it 16 times a minute for 70 ms. The generators were near their limit too |
| 300,000 on two-core servers | The machines are saturated, and so were the four generators. A second run, on 5 million groups with 48b333e, gave 37% |
| 75,000 on 50 two-core servers | 98.5% in most seconds, but 84% in all, with two stalls of 3 s. One generator ran the whole rate on one thread; the stalls were not traced |
| 1,000 and 100 processes | Every process compiles the same code, so the machines stay saturated for minutes. The first call of a procedure then ran past its 1 s limit, which ended three loads of the 1,000 and one of the 100. On 12 cores and d4cacb9 the 100 kept 97.5 and 98.4%, and took 3.2 to 5.2 cores when idle in their first three minutes. On 28 vCPUs with a trained cache, a8d266a kept 92% in the first 15 s of its warm-up and over 99.6% from 30 s on. More cores, the cache and the newer build were not timed apart |
| 250 machines | Seconds at 99% alternate with plateaus at 80 to 88%. Not profiled at that size; [five such servers](#one-core-servers) point to the JIT compiler |

## Builds

| Runs | Servers |
|---|---|
| 40 million groups, the cut; 5, 10 and 25 servers | 56c7147, with the longer batch interval in the client, except in the first of each pair of runs at 5 and 10 |
| 50 two-core servers on 5 million groups, the power losses, 1,000 processes | 48b333e |
| `mail-write`, 250 machines | d4cacb9 |
| Five one-core servers | 4527150 |
| Old against new on 25 servers | 879dd19; 9421d41 with the experiment's switch at its defaults, before the limit of 32 messages |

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

## The runs of release 0.1.0

### Method

The servers were AMD EPYC virtual machines with 4 GiB for each core, in five sites at the default round trips, with TLS and
fsync on. Generators had machines of their own, with two to eight cores, and ran as in [large runs](../docs/benchmarks.md#large-runs).
Every run verified its answers. Figures are single runs unless several are given.
Each section names its build. Only [one comparison](#the-current-transport-on-25-two-core-servers), the
[five one-core servers](#one-core-servers) and the [100 processes](#100-processes-on-one-machine) have the current transport.

- The machines' traffic passes through tunnels that use their own cores, 0.5 to 1 core on each server. So a machine's
  CPU use is given beside its server's.
- Speed differs by up to a factor of two between machines, and changes from minute to minute.
- The runs on 40 million groups used `--median-messages 1` to fit the disks, and ZGC in the servers, which is not the
  default. G1 paused for 20 to 80 ms on these machines.

### The peak: `mail` on 40 million groups

The 40 million groups ran on build 56c7147.

| Servers | Load | Rate | Length | In budget | Failed | Cores for each server: process, machine |
|---|---|---|---|---|---|---|
| 50 with four cores | 6.4 minutes | 300,000 | 15 minutes | 95.1% | 4,419 of 270 million | 1.2, 2.2 |
| 50 with two cores | 16 minutes | 50,000 | 15 minutes | 98.4% | 0 | 0.5, 1.1 |
| The same | | 300,000 | 45 s | 53% | 1.7% | 1.0, 1.7 |

The highest rate at which 50 two-core servers kept 99% was 37,500 a second: 99.6% for 50 s on 1.25 million groups. Writes miss
first. One passes through three to five nodes, and has 25 ms for all of them.

### A site is cut off for ten minutes

The four-core cluster continued from its peak run, at the same rate, with `calendar` and a
[recorded history](../docs/testing.md) beside it. Nine in ten of the site's users moved to its neighbor.

| Measure | Result | Target |
|---|---|---|
| History | 294,142 operations, no violation | Met |
| Stall | 2.8 s at most before refusals began; then 9,028 requests failed with `OVERLOADED` within 4 s | 3 s: missed |
| During the cut | 80% in budget; 0.06% failed | 99%: missed |
| Catch-up | 12.3 million groups repaired in 275 s, when the run ended with some still lagging | 8 million in 180 s: missed |
| During the catch-up | 79% in budget; 0.23% failed | 99%: missed |
| `calendar`, 500 bookings and 500 reads a second | 96.6% in budget; 80 of 900,000 failed | |

The client of this run gave up on an overloaded node after 1 s. It now waits for half of a call's timeout; the run was not
repeated with that.

### From 5 to 50 two-core servers

Build 56c7147 up to 25 servers, and 48b333e at 50. `mail` with 100,000 groups for each server, for 40 to 50 s after the JIT compiler had settled.

| Servers | In budget at 1,000 a second for each | At 3,000 | Per server core-second at 3,000 | Cores at 3,000: process, machine |
|---|---|---|---|---|
| 5 | 99.5, 99.8% | 87, 96% | 3,860, 4,160 | 0.72, 1.39 |
| 10 | 99.6, 99.6% | 92, 97% | 4,070, 4,500 | 0.67, 1.32 |
| 25 | 99.4% | 95% | 4,290 | 0.70, 1.35 |
| 50 | See the peak | 76% | 4,500 | 0.67, 1.40 |

Throughput per core at 50 is 108% of the better run at 5, against a target of 85%. The 50 ran a later build, and smaller
mailboxes. The tail grows with the cluster, because a commit waits for the slowest of three machines.

### The current transport on 25 two-core servers

Build 9421d41 sends up to a quarter fewer packets than 879dd19. They took turns on the same machines, with `mail` on 300,000 groups for
30 s. These machines were slower than those above: no rate kept 99%.

| Rate for each server | In budget: 879dd19 | 9421d41 | Machine's cores: 879dd19 | 9421d41 |
|---|---|---|---|---|
| 1,000 | 97.3% | 96.6% | 1.05 | 1.01 |
| 2,000 | 92.8% | 95.2% | 1.22 | 1.19 |
| 4,000 | 66.8% | 81.1% | 1.54 | 1.40 |
| 6,000, as at the peak | 61.9%; 0.39% failed | 68.8%; 0.08% failed | 1.57 | 1.52 |

### One-core servers

**250 one-core machines missed the budget:** on build d4cacb9, `mail` at 10,000 a second kept 88.7 and 89.9%. `fanout` met it, with
a delivery p99 of 967 ms. That run has not been repeated.

Five such servers at the same rate, 40 a second each, keep 99% from about 90 s after their start. Before that, the JIT compiler takes
up to a third of the only core, and writes miss. Build 4527150, with the measured time starting 25 to 40 s after the nodes:

| Rate for each server | Nodes | Measured time | In budget, each run |
|---|---|---|---|
| 40 | Cold, 1,000 groups | 45 s | 92.5, 96.1, 97.0, 96.8% |
| 40 | Cold, 5,000 groups | 150 s | 99.5, 98.1%; 99.7, 99.3% without the first 45 s |
| 40 | The same with [`create-cache --nodes`](../docs/cli.md#caches-for-the-jvm) | 150 s | 99.6%; 99.9% without the first 45 s |
| 200 | Cold, 1,000 groups | 45 s | 72.0% |
| 200 | After five minutes at 40 | 30 s | 98.0% |

Give a node two cores or more. On one core, create the cache: a cold node's event loop then needs a third less CPU time.
Do not lower the compiler's priority (`-XX:CompilerThreadPriority=19`): a saturated node then stays uncompiled, and refuses requests.

### Other runs

Build 48b333e for the power losses and the 1,000 processes, and d4cacb9 for `mail-write`.

| Run | Result | Target |
|---|---|---|
| 50 two-core servers, 5 million groups, `mail` at 25,000 a second; 8 power losses and one destroyed machine in 130 s | No failed request, and no violation in 83,366 recorded operations. Fully replicated about 90 s after an empty node started at the lost address | Met |
| `mail-write` offered at 300,000 a second for 2 minutes, 50 four-core servers | 281,000 commits a second on 93 server cores (141 with the tunnels); 6% failed, 2% in budget | 300,000: missed |
| 1,000 processes on 50 four-core machines | Initialized 65 s after their start, and fully replicated by 110 s. `mail` at 5,000 a second, 57% in budget. A site cut stalled requests for 4.3 s and failed none | Met |
| The same, `kopra status` | 4.1 s, with the start of its JVM and 1,000 TLS handshakes. The [current command](cold-start.md) has not run at this size | 2 s: missed |

### 100 processes on one machine

Build a8d266a with a trained cache and `--node-memory 400`, on 28 vCPUs. `mail` ran twice at 1,000 a second on 10,000 groups, for 120 s after 30 s
of warm-up.

| Measure | Result | Target |
|---|---|---|
| `kopra cluster start` | 27 s | |
| `mail` in budget | 99.94% on 9.9 cores, then 100.00% on 7.6 | 99%: met |
| Idle after that, three periods of 30 s | 1.71, 1.69, 1.76 cores | 2: met |
| `kopra status` from a checkout, with no cache for commands | 2.2 to 2.3 s | |

## 25 four-core servers after the new data path, store and takeover

docs/scale.md has the results. **I expected the three to add up to the budget at the peak. They gave about 12% less CPU and no better share**: 0.1.0 had
8,460 per core-second and 90.5% with a trained cache, on other machines. With site c dark, 0.1.0 had 45 to 64% and 1.1 million failures; now it is 54% and 1.36 million, most of them after the heal.

Shares of all samples of the 25 servers, healthy, at 71d520a:

| Thread | Share | Of which in the kernel | Largest parts |
|---|---|---|---|
| Event loop | 60% | 15 | Sending to clients 4.5 and to peers 3.2, receiving 2.9, polling 2.6, finding replicas and headers 4.3 |
| Workers | 12% | 3 | Parking 1.9; the mail procedures' own parsing 1.4 |
| Checkpoint | 9% | 3 | |
| WAL | 9% | 7 | A write and a sync in every iteration |
| Store apply | 7% | 2 | |

Over all threads, the memtable's skip list is 8%, the block cache's look-up 3.3%, and zeroing new native blocks 2.1%. Those are the next things to remove: a hash index by
group in place of the one skip list, and reused blocks. With site c dark, the loops of b, its successor, were saturated and had the same flat profile. A commit then needs b's vote at most homes,
so every home's writes miss their budget. **The successor needs twice its healthy capacity, and has about 1.3 times.** Dividing a dark site's groups between both of their other full sites, or a second loop, would lift that; neither was tried.

| Trial, one run each | Per core-second | In budget, all and writes |
|---|---|---|
| Five servers at 60,000 a second, d36893c | 8,627 | 90.0%, 59% |
| The same, new transport and protocol path, old store (6f0e0e8) | 8,555 | 90.6%, 54% |
| The same at 13e6a8f, with a 2.5 ms interval and two arrival threads | 9,501 | 94.0%, 67% |
| 25 servers with a 2.5 ms interval, 90 s after a kill of all nodes | 6,660 | 65%, 18%; 9,527 failed |
| The same, two minutes later | 8,665 | 77%, 28% |

The last two do not test the interval. I had restarted the nodes to change it, and they were still loading headers, filling their caches and compiling. They do show that a restarted cluster cannot take the peak for minutes.

## 25 servers after the rebuilt read and commit paths

Build 0d62a62, 25 four-core servers, four generators, `mail` at 300,000 a second. One run each. The first deployment failed, so the healthy figure is the outage run's first two minutes.
The skeleton was not run on these machines.

| Groups | Period | In budget, all and writes | Failed | Per core-second |
|---|---|---|---|---|
| 2.5 million | Before the cut | 91.0%, 75% | 0 | 12,200 |
| | Site c partitioned, first 3 s | 64.8%, 37% | | |
| | The rest of the 120 s | 86.6%, 62% | 5,225 | 10,800 |
| | 120 s after the heal | 78.1%, 43% | 0 | 9,100 |
| 40 million | 0 to 215 s | 82.4%, 59% | 0 | |
| | All 900 s | 72.2%, 46% | 897,544 | 8,570 |

The outage run verified. In the 40-million run, a virtual machine of site a disappeared at about second 220; the other servers of its site had 7.6 GB of memory available.
The failures were 735,570 `OVERLOADED`, 135,271 `UNAVAILABLE` and 26,703 unknown outcomes. One generator had 26% steal, and 53% in budget against 77 to 80% for the others.
A disk of site c ended 96% full.

**The 40-million run ended with `NOT_VERIFIED`: 121 violations, no unreadable group.** Each generator names five. All 20 were "N deliveries are stored, but N + 1 were acknowledged".

- The lost server's successor led all 20. They were among the first 4% of the groups in the verifier's order, where the verification also stalled, with reads waiting 3 s in `confirming_position` at the successor.
- Minutes later, all 20 had exactly the acknowledged deliveries, and the cluster had no queued message and no dead letter.
- `MailVerifier` counts a send as an acknowledged delivery, and waits for queued messages only for 30 s from the start of the verification.

So late queue deliveries are the probable cause. It is not proven: the other 101 are unknown, and reading again cannot tell a late delivery from a stale read. A stale read of a directly
acknowledged write would also have reported "the final change count", and none of the 20 named violations is of that kind.
Next: find why the successor stalls after the traffic has ended; let the verifier name every violation, and wait until `status` shows no queued message; repeat the run.

| Share of CPU in the 40-million run | A node of b | A node of c |
|---|---|---|
| Workers | 42% | 34% |
| Event loop | 40% | 37% |
| File reads, on any thread | 13% | 16% |
| Root look-ups | 3.9% | 6.3% |
| Header loads | 5.7% | 4.1% |
