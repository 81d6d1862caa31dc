# A failover under load

## Problem

At half of the peak load, a cut stalled the site's groups for 3.2 to 4.5 s and the others for 1.2 to 3 s, and could fail thousands of
calls as `OVERLOADED` beside idle cores. At light load the stall was 2.2 s, so the protocol's timeouts were not the cause.

## Method

A temporary patch printed, for each node and 100 ms: the event loop's time and longest wait by queue, pauses, CPU by thread, and every
counter. The generator printed each transaction that missed its budget. "Large" runs had ten nodes on 32 vCPUs and `mail` at 65,000 a
second. "Small" runs had five nodes on 10 busy vCPUs, with the C1 compiler only, which never deoptimizes and so shows the protocol alone.
Site c was cut off; b is its successor.

## What the trace showed

- **All of it happens at the successor.** The other groups that stalled were b's own. For 1.4 s nothing reaches c. In a small run, the next
  half second had 3,193 reads that asked a majority and 1,073 elections, at a node that normally sees 1,600 requests in that time.
  Client requests then waited 394 ms for the event loop.
- **The refusals were mostly the queue's 250 ms rule**, 10,034 of them against 4,181 by the write window at one node of a large run. Neither
  misjudged: the loop was that far behind for as long as they refused. Calls fail only if that lasts 5 s, which it did while the loop ran
  deoptimized code. So I changed none of the three overload rules.
- **Deoptimization sets the length.** The bad seconds were exactly those in which b's compiler took 1 to 3 cores.
- **Wrong guess: the other groups wait for the cut site's leases.** That needs 32 reads of a group in 10 s from that site. It served no
  local read as a follower before the cut, and a busy mailbox of the large run gets about 0.1. So the benchmark's "other groups" are those
  of the target, and I left the measure alone.

## Changes

| Change | Why |
|---|---|
| A current read leaves a leader that has been unresponsive for 0.7 s (d3dc66b) | Any full replica can ask a majority; only an election needs the suspicion. Reads are four fifths of the waiting calls. Half as many now wait, and they are gone before the writes come |
| Abandoned calls are released oldest first, over 0.7 s (d3dc66b) | The writes cannot commit before the leases end in any case. The pace follows the queue's length, so it needs no figure for the machine |
| After `OUTCOME_UNKNOWN`, the client resends to the same node, twice (a0e8066) | It went to the next node, which costs a handshake and may be in the dead site: 1.5 s more. That is my reading of the 3.6 s stall of a small run |
| No group message to a peer that has sent nothing for 1.4 s (ad9a3b3) | They were encoded for nothing, and hurt at the heal ([catch-up.md](catch-up.md)) |
| Witnesses get entries once a full site is unresponsive (a1aa88d) | A hedge marks a site as late for 1 s, so a second wave of hedges came before the suspicion. Not timed |

The first four went in together, and were not timed one by one. Each has a test that fails without it.

| Run | Code | Compiler | Stall: its groups, others | In budget in each second from the cut | Refusals at b |
|---|---|---|---|---|---|
| Small, 14,000 a second | 879dd19 | C1 | 3.57, 0.68 s | | 824 |
| Small, 10,000 a second, two runs | After | C1 | 2.22, 0.45 s; 2.20, 0.41 s | | 0 |
| Large | 879dd19 | Default of that time | 3.37, 1.75 s | 98, 76, 42, 68, 97, 98% | |
| Large, on a very busy host | After | The same | 3.96, 2.46 s | 90, 39, 32, 41, 58, 87% | 14,215 |
| Large | After | Every branch | 2.58, 0.48 s | 95, 85, 88, 99.0, 99.5, 99.6% | 0 |
| Large, three more runs | After | Every branch | 2.65, 0.44 s; 2.66, 0.45 s; 2.25, 0.44 s | In the fourth second 93.9, 98.4, 99.3%; in the fifth 99.4 to 99.5% | |
| Large, two runs with a frame pacing of 3 ms, later reduced | After | Every branch | 2.25, 0.41 s; 2.70, 0.41 s | From the fourth second, 98.1 to 98.9% | |

The small runs differ in rate, and no large run had the old code with every branch compiled. So these figures do not divide the gain
between the protocol and the compiler. They do show that the protocol changes are not enough alone. A node now compiles every branch
unless it has a trained cache ([cold-start.md](cold-start.md)).

## What is left

- **The other groups' slowest request takes 0.45 s**, against about 0.25 s without a failure. Entries that were on their way to the cut
  site wait for the hedge, 50 ms beyond the round trip, and then for a farther voter. That is the price of leaving the witnesses out
  ([speed.md](speed.md)). It affects the writes of about 0.1 s.
- **The successor does double work** for the whole outage, since the latency budget names it. Its loop went from 0.40 to 0.54 of a core,
  and 0.75 at the peak of the failover. Most of the extra is elections and reads that ask a majority. So I expect that a cluster at its full
  peak cannot lose a site and stay in budget. Only half of the peak was measured.
- **At the full peak it cannot.** With one node per site and `mail` at 104,000 a second, on a machine that held 100,000 at 98.9%, the successor's loop went from 0.62
  core to saturation, the other three to 0.78, and 54% were in budget. Its profile had the same shape as without a failure; there was only more of everything. In each second it took 40,000
  requests, led 7,900 commits, asked a majority for 7,100 reads and ran 2,100 elections. By that profile the two options below would save 7 to 8% of the loop, and a
  third is needed. The rest is the neighbor's users, whom the workload sends to this one site.
- Not built: asking only the nearest majority for a read, and leaving the farther witness out during an outage. The first saves one reply in
  three. The second would make a second failure cost a fetch for every group.

## A slow voter

A hedge marked a site as late for 1 s. Then the next writes waited for it again, and hedged again. Now each vote that would have caused a hedge
renews the mark. In the simulator, with syncs of up to 100 ms at one full site, 250 writes in 10 s had 20 hedges before and none after.

Not built: moving leadership and reads away from a slow node. With 50 ms syncs, its reads are in budget where they are, and would miss it
35 ms away. With too little CPU, its clients would still pass through it, so the client would have to move too. And a rule that sheds the
busiest node's load onto its neighbor could spread an overload.

[takeover.md](takeover.md) removes the elections and the reads that ask a majority.

## At the peak, on five machines

Five four-core virtual machines, `mail` at 60,000 a second, with c's process stopped for 15 to 25 s. Every figure is one run, other work changed
the code between runs, and the hosts took 2 to 87% of a core from single machines. So counts decide here, and a few points of a share do not.
At 8ee1b01 the stall was 3.5 s, and the rest of the cut had 64% in budget and 23% of the writes. [The last section](#results-on-five-machines) has the result.

### Why healthy writes missed their budget

A temporary patch timed each stage. I expected the pacing and the syncs. They were small, and the misses were tails.

| Stage | p50, p90, p99 in ms |
|---|---|
| A frame's wait for the loop | 0.2, 0.8, 2 |
| An iteration | 0.7, 1.4, 3 |
| Evaluation on a worker | 0.7, 2, 5 |
| A WAL batch until its sync is handled | 0.9, 2, 5 |
| A frame's way to a peer, above the least, with BBR | 1.5, 4, 6 to 106 |
| The same with CUBIC | 1.2, 3, mostly 4 to 15 |
| From the proposal to a majority, less the round trip | 2.5, 9, 40 |

BBR's delays hit one link at a time, which fits its periodic probe of the round trip. Young collections of 10 to 32 ms were most of the rest.

### What only a dark site costs

| Cost | Change | Effect |
|---|---|---|
| Retained entries, their replicas and their listings stayed on the heap for 1 s, and a busy group's for the redo window | They go to the store when the entry settles, and to the stored lists at the next tick | Pauses of 60 to 138 ms became 37 to 88 with cold groups only |
| The collector touched new memory | `AlwaysPreTouch`, tried together with storing busy groups' entries | 16 to 47 ms |
| Refusals during the failover | [A burst is not an overload](overload.md#a-burst-is-not-an-overload) | None at the successor; the stall fell from 5.9 s to about 2.5 |
| Passes over retained entries that cannot be retired | An eighth of the rate while a peer is suspected | Up to 1.5% of the loop by the profile. Not timed |

### The compiler

For two seconds after the takeover, the successor did its peers' work about 2.4 times slower than later. Even with both trap limits at 0 it discarded 28 hot methods: by
type speculation, which those limits do not cover, and at lambdas and classes that only a failure uses. It also compiled 300 methods in five seconds.

| With less inlining | Compiler at b, 1 to 4 s after the cut | b's median latency in the third and fourth second | Stall |
|---|---|---|---|
| Default traps | 1.15 cores | 540, 250 ms | Over 2.6 s |
| Every branch, no type speculation; two runs | 0.26, 0.27 cores | 460, 130 ms; 120, 24 ms | Over 2.5 s; 2.43 s |

Default traps stay the default, since compiling every branch costs about 12% of the CPU at all times.

### Not built

| Option | Why not |
|---|---|
| Divide the dark site's groups between its two other full sites | By b's profile it saves 15% of b's loop and gives that to a. It helps only if each user also goes to the successor of the user's own shard. A load balancer sends them to the nearest site, and half of their reads would then cross 30 ms. Changing only the benchmark's routing would be a false gain |
| Send entries to the nearest witness only | b is the nearest witness of d and e, so it would save one send in three, about 3% of its loop. At each hedge the other witness would have to fetch the retained log of every group, and the [stream](log-stream.md) needs each peer to have the entries |
| Let d and e use a as their witness instead of b | About 19% of b's loop, for 10 of those writes' 25 ms |
| A shorter lease | It shrinks the backlog, but raises idle CPU and false suspicions on small machines |
| The live thread on four cores | Tried once. b's loop took 55% instead of 74, and seconds of the cut had 72 to 94% of the writes in budget, against 65 to 89 and 68 to 90 in two quiet runs without it. That is within the noise, for 0.05 to 0.15 cores |

### What is left

The profile of a dark site's successor and witnesses is flat. Each witness follows three to four times its usual entries, and sends and receives more.
The median iteration grows only from 0.6 to 0.8 ms, but its p99 from 2 to 4-8 ms, and a write passes about seven iterations. The time to a majority
goes from 2 to 5 ms at the median, and from 5 to 12 at p90. I did not separate the hosts' and the tunnels' share of those tails from Kopra's.

A last run at a170208 compiled every branch and paused c for 60 s. It had 91% in budget before the fault and 56% of the writes, then 80% and 49%, with a stall of 2.7 s. The
other run of that build also started low. I do not know whether the hosts or that build's longer iteration interval caused this.

## Results on five machines

```sh
kopra bench outage --external-cut --outage-site c --groups 600000 --rate 60000 --verify-unwritten 0.02 \
  --start-time 2030-01-31T12:00:00Z --warmup 45 --cut-after 20 --cut-duration 60 --duration 120
```

Each row is one run of an earlier release on five four-core virtual machines, with 300,000 or 600,000 groups and default settings.
The hosts were shared, and traffic passed through tunnels that use the servers' cores. `bench calendar` and [`verify record --rate 200`](../docs/testing.md#an-existing-cluster)
ran beside each. **No request failed, every booking committed once, and no history had a violation.**

Shares are of all transactions and of the `write` class that met the [latency budget](../docs/benchmarks.md#latency-budgets).

| Fault | Longest stall: its groups, others | Before | From 3 s on | Worst 10 s after the return |
|---|---|---|---|---|
| c is cut off for 60 s | 2.5, 0.8 s | 94, 85% | 96, 86% | 83, 36% |
| c is paused for 60 s | 3.6, 1.9 s | 95, 77% | 93, 80% | 70, 17% |
| c is paused for 8 s | 2.5, 0.8 s | 99.6, 98% | 97, 87% | 82, 29% |
| c loses power for 30 s | 2.9, 0.9 s | 99.5, 98% | 93, 84% | 81, 12% |
| b and c are paused for 20 s, at half of the rate | 3.4, 3.3 s | 99.9, 99.8% | 85, 76% | 80, 41% |

The targets are a stall of 2.5 s, which two of four runs met, and a loss of at most 1 point, which was missed. The first two runs understate
the loss: they started far below the 99% that they had at their end. A further run with other JVM options [was worse](#at-the-peak-on-five-machines). The last column applies a healthy cluster's budgets to shards that are still on
standby. That lasted 9 s after the short pause, against a target of 3 s, and 25 s after the cut.

### A ten-minute outage

This is one run on the same kind of machines, with `--groups 2000000 --median-messages 1`, in which c was paused for 600 s. No request failed, and every answer was right.

| Measure | Result | Target |
|---|---|---|
| Retained entries on each other node, compressed | About 4 GB | |
| Standby | 144 s for 1.9 million groups and 9 million entries: 13,200 groups a second | 14,000 for each node: missed |
| In budget before the outage, and during it | 94.3 and 92.4% | |
| Worst 10 s after the return | 63% | Within 1 point: missed |
| Each 10 s of the standby, with the outage's budgets in its shards | 67 to 77% | |

The catch-up takes most of the other machines' spare CPU time. The generator had no delay to any site, so the last two rows omit the
redirected clients' round trip to the successor. The [journal](log-stream.md) has the other runs.
