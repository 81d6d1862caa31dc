# What sustained the overload after an outage

## Problem

After the redesign of [successors](successors.md), a cut of site c at 200,000 transactions a second still failed requests, almost all of them after the heal.

All 32-core runs here are single runs of `bench outage --outage-site c --groups 600000 --threads 4` with one node in each site, a warm-up of 25 to 30 s and a cut of 30 to 32 s. I used each run for another
configuration instead of repeating one, so trust the counters more than the latencies. *Contended* means that the virtual CPUs waited for the host for over a minute in all.

| At 5a70d388 | Failed | Stall | Writes in budget: before; from 8 s after the cut | After the heal, a second: elections; majority reads; fetches | Commits in batches after the heal |
|---|---|---|---|---|---|
| 200,000, one member a node | 741,158 | 3.8 s | 99; 14 to 28% | 1,000; 10,000; 5,000 to 13,000 | 56 to 78% |
| Two members, contended | 58,511 | 6.6 s | 68; 47 to 67% | 1,400; 9,000; 3,900 | 75 to 81% |
| Three members | 67,279 | 2.8 s | 88; 71 to 81% | Up to 2,300; 5,200; 15,000 | 56 to 92% |
| 300,000, two to four members | 4.8 to 14 million | | 0% even before the cut | | |

## Causes

I counted each election, majority read, fetch, receipt and listed change by its cause, with one core for each node at 30,000 a second.

1. **Peers shed blocks to the returning site.** It looked idle, since most of its shards were on standby. But it had not read its backlog, so every read of those blocks asked a majority, and every first write
   needed an election. Worse, a substitution covers all shards. The site became the substitute of a, b and d, so every commit in its standby shards waited for its receipt, and every voter listed every entry to it.
   That overloaded the peers further, and they shed more.
2. **A substitution never ended under load.** It lasted while the peer had unread lists, which a busy peer always has.
3. **A receipt took its proposal out of the batch.** The home stays a reader of its groups, so this hit a fifth of the writes even without the first cause.
4. **Four entries were too few.** At three writes for each group and outage, many groups reached the fifth. Each then cost two placement changes, a witness's fetch, an election and some majority reads.
5. **"Light load" was not light.** Loops that wait for a processor, or that run long iterations, use under 50%. In one run 3,000 shards returned at once, and fetches rose from 250 to 4,200 a second.
6. **The client had its own lasting overload.** At 300,000, the nodes' loops were at 30% and refused nothing, while the generator took ten cores and failed most calls. Each client held its 262,144 calls, the collector
   copied them again and again, and calls expired in the client's own queue and were then sent anyway. A surge on seven cores reproduced it: no recovery in the 22 s after its end.
7. **The users of the dark site sent each request about 26 times.** Its node had 2.4 times its healthy request rate, from a tenth of its users. That was its 46% of a loop.

The generator was also a limit by itself: one client thread carried b's and c's users, at 97%. `bench outage` now has a client in each site for each 100,000 a second.

## Changes

| Cause | Change | Effect that the counters attribute to it |
|---|---|---|
| 1, 2 | A site that is on standby in any shard, or reads a long backlog, receives no block. A substitution ends once the peer keeps up with its lists | One core a node: majority reads at c fell from 500 to under 30 a second, and its receipts for other homes from 1,400 to 0 |
| 3 | The batch's tally has a bit for each receipt. A site with a receipt also counts as holding the entry, so no list repeats it | Proposals that left a batch at b: from 900 to under 60 a second, with the first two changes |
| 4 | Roles and the skipped witness last for 32 entries | Fetches in the outage no longer rise to 1,700 a second. The lists grow, by at most the third of the writes that came after a group's fifth |
| 5 | Light also means under 2,000 requests a second at each peer | Not seen again |
| 6 | While calls fail and the client's loop is late, its limit is 250 ms of its work. An expired call is not sent | At 300,000 with two members, the warm-up's overload ended within 15 s. The extra clients have a share in that |
| 7 | A retry skips a node that has just answered only `NO_MAJORITY`. First attempts are the probes | The dark site's loop fell from 45 to 28%, with two members |
| | After an outage of 10 s or more, the stream's minimum rate is a sixth of what it was. Its schedule is quadratic | It starts slowly while the peers have the least capacity |
| | No shedding between equally busy nodes. A prompt node takes blocks back although its loop looks full. The backoff grows only if a take-back has failed | Only scripted tests. The suspicion behind it, that shed blocks kept 2% of the reads late, was wrong |

With the changes for causes 1 to 6 and the slower start of the stream:

| | Failed | Stall | Writes in budget: before; from 6 s after the cut; after the heal | After the heal, a second: elections; majority reads; fetches | In batches |
|---|---|---|---|---|---|
| 200,000, two members, contended | 0 | 5.2 s | 82; 33 to 56; 4 to 20% | 70; 100; 1,000 | 95 to 99% |
| The same, compiling every branch | 0 | 7.1 s | 58; 7 to 45; 10 to 21% | 70; 100; 500 | 98% |
| Three members | 0 | 3.3 s | 86; 55 to 62; 27 to 34% | 60; 100; 700 | 96 to 100% |
| 300,000, two members | 1.56 million | 10 s | 74; 0; 1% | 60; 120; 600 | 97 to 100% |
| 300,000, three members, compiling every branch | 1.71 million | 12.7 s | 24; 0; 0% | 130; 150; 2,500 | 95 to 98% |

A run with one member was lost to its host, for which the virtual CPUs waited 1,360 s.

## The other faults, and a schedule that was too slow

The next build had all changes, an iteration interval of up to 3 ms, and a schedule of four times the outage (60 to 240 s) with the low minimum rate for every standby.

| Case | Failed | Notes |
|---|---|---|
| 200,000, two members; the virtual CPUs waited 973 s | 1.19 million | 61,000 of them before the cut, so it says little about the build. **The result of 0 is not confirmed on this build** |
| 200,000, one member, contended | 490,771 | The loops of a, b and d were at 92 to 97%. So the default stays two on 32 cores |
| 250,000, two members | 1.00 million | 90% of the writes were in budget before. Failures went on for the 115 s after the heal, with the stream at 2,000 to 4,000 groups a second |
| 300,000, two members; b1 is paused for 1 s | 276,000 in the next 20 s | b1 then streamed only 370 groups a second, and had not finished. The cut of c on top of that failed 2.6 million more |
| 170,000, one member; a1 has a third of its CPU | 88,484 | 68,000 in the first 5 s, 21,000 in the next, then none. Writes in budget stayed at 52 to 61%, against 93. 16% were served away from home |
| 120,000, four nodes a site; c1 is killed | 0 | A stall of 2.4 s. The most that another node's CPU use rose was 1.31 times |

**The longer schedule did not help.** Near the capacity, the standby itself is the overload, so a slow stream only makes the failures last longer. I went back to twice the outage, and a short stall has its former minimum rate.
That combination has not run on 32 cores.

## What is left

- The protocol no longer feeds on itself: 95 to 100% of the commits stay in batches. The outage is now limited by the plain cost of the loops of a, b and d, which rises by about half. The profile has no single large item:
  decoding and writing back replicas, encoding retained entries, and lists. The checkpoint thread also takes 20 to 60% of a core.
- The return costs more than the outage even with a slow stream. Listed changes rise from 13,000 to 55,000 a second at 250,000. Start there, and with grants for a range of shards.
- Most failures after a heal came with almost no `overload_refusals` at the nodes. [A later section](#which-limit-fails-requests-after-the-heal) names the limit.
- With a slow node, 35,000 changes a second are listed, probably to the substitute. Its writes are late by more than the detour explains.
- Not measured: refusals within 1 s at three times the capacity (66% in one run at five times a lower rate), the ten-minute outage, and slow disks and links.

## Faulty variants of the receipts

| Variant | Seeds of 1 to 300 that fail | Scripted test that fails |
|---|---|---|
| One receipt confirms the whole batch | 157 | `receiptForOneProposalConfirmsNoOtherInItsBatch` |
| A receipt for any position of the group counts | 27 | `receiptForAnEarlierPositionConfirmsNoProposal` |
| A receipt counts as a vote | 28, from 29 | `receiptDoesNotCountForTheMajority` |

## Wrong guesses and options

- **I expected deoptimization to set the stall.** The trap limits of 0 from [cold-start.md](cold-start.md) made it longer, and cost a tenth of a loop. At this load, the stall is the time in which the successor works off 2 s of another site's requests.
- **I required receivers to be prompt.** A restarted, overloaded node then could not shed to peers that are slow but keep up. Removed.
- **Grants for a range of shards** would remove the receipts and their waits altogether. They change the lease rule, and need care at each hand-back. Batching the receipts changes no rule.
- **A home could leave its idle groups with the successor's ballot,** since its next term continues the round. That saves 800 background announcements a second after a catch-up. Not landed: status and a test expect the home to lead.
- **A listed change could be checked against the cached header** without decoding the replica. But that skips the check for forks, which needs the group's state.

## Before and after, alternating

5a70d388 and 36e8027f ran in turn on 32 virtual CPUs, with two members a node and each its own generator: `bench outage --outage-site c --rate 200000 --groups 600000 --threads 4 --warmup 25
--verify-unwritten 0.002 --cut-after 12 --cut-duration 30 --duration 72`. The host was contended, and became less so from run to run. That favors the later build, and the failures follow the steal.

| Build | Steal in vCPUs | Failed | Stall | Writes in budget: before; during; after the return |
|---|---|---|---|---|
| Before | 6.9 | No result: its verification timed out | | |
| After | 6.8 | 1,906,833 | 10 s | 72; 2; 0% |
| Before | 5.1 | 3,189,106 | 11 s | 54; 7; 0% |
| After | 4.3 | 606,635 | 3.3 s | 96; 20; 1% |
| Before | 4.3 | 2,051,863 | 10 s | 69; 25; 0% |
| After | 1.1 | 0 | 2.9 s | 96; 44; 12% |

Every finished run verified its answers. No catch-up ended within its run.

## Which limit fails requests after the heal

A diagnosis build recorded each failure's message and its client's site. Six single runs on 32 virtual CPUs had a steal of 0 to 0.8. The *trial* is a linear schedule over half of the outage, and a client that
tolerates a drain time of 4 s instead of 1 s. The first two runs attached a profiler to b1 2 to 4 s after the heal, which may have added a pause.

| Run | Failed | Stall | Writes in budget: during; each 10 s after the heal | Standby |
|---|---|---|---|---|
| 200,000, unchanged | 0 | 5.9 s | 31 to 53; 3, 20, 36% | Over 80% of the shards after 30 s |
| 200,000, trial | 29,296 | 4.1 s | 35 to 64; 3, 4, 7, 73% | Ended after about 32 s |
| 250,000, trial | 385,606 | 7.6 s | Under 2; under 3% | 84% of the shards after 33 s |
| 150,000, trial | 0 | 2.6 s | 79 to 83; 36, 79, 98% | Ended after about 15 s, and the backlog after 28 s |
| 300,000, b1 paused for 1 s; unchanged, and trial | 0; 0 | | Back above 80% after 6 s | None |

**The limit is the client's `Backlog`.** All failures at 200,000, and 96% at 250,000, were "The node cannot keep up with this client's requests", most of them at site b. The rest were the client's limit of calls in flight.

1. **The trigger is recompilation.** At the heal every node takes branches that it has never taken. The compiler's share of a core at b1 rose from 11% or less to 22%, and all nodes together went from 13 to 21 cores.
   On five cores at 12,000 a second, a cut of 8 s in the warm-up changed the measured outage from a stall of 2.87 s to 2.25 s. Its writes in budget rose from 20 to 59% to 82 to 89%, and after the heal from 13 and 31% to 68 and 80%. That is one run of each.
2. **b's admission queue refuses**, 13,000 to 28,000 requests a second for about 6 s. `overload_refusals` does not count those, which is why they were overlooked; `request_errors` does. The write window adds 1,200 to 2,100 a second.
3. **The client takes that for a lasting overload.** It divided its queue by the answers of the last 500 ms, which are few at that moment. From an age of 3 s it then failed the whole queue, although the calls had 7 s left, and went on until 3 s after the last refusal.
4. **The standby sustains it.** It costs b as much as the outage, and each second of it adds a second of writes to the stream. With twice the outage as its quadratic schedule, a quarter of the shards is due after 30 s.
   At 250,000 the schedule made no difference: a saturated loop runs one bulk event in each iteration, and the stream stayed at 4,000 groups a second. The [ten-minute outage at the peak](scale.md) showed the same.

| Change | Reason | Evidence |
|---|---|---|
| The client cuts its queue when the first call has waited for half of its timeout. It does so from a quarter on if the queue is also too long for the node's rate *before* the refusals | A surge multiplies the demand, and a recompilation does not | In `RequestWindowTest`, a fifth of the capacity for 4 s, or 110% of it for 20 s, fails nothing. A threefold surge is still refused at once from 5 s on |
| The schedule is the length of the outage, from 10 to 200 s, and still quadratic | The trial's fast start met the recompilation. The former schedule had no end in sight | Not measured apart from the client's change |

The cost is that a mild, lasting overload now reaches a latency of 5 s before the client refuses, instead of 1 s.

### Wrong guesses and options

- **A longer drain time alone** was the trial. It still failed within 6 s of the heal, because the estimate itself was wrong.
- **The first call's wait alone**, at 30 or 40% of its timeout, refused a threefold surge only after 5 to 6 s. No single threshold separates that surge from a node at a quarter of its rate. The earlier rate does.
- **I expected the pause to need a fix.** Its 276,000 failures did not repeat, and no node went on standby. That run had a contended host and the schedule of four times the outage.
- **A larger share of a saturated loop for the stream** would end the standby sooner, and fail more live requests until then. Not tried.
- **The admission queue holds 12,000 requests,** which is 270 ms at b's rate. So it probably refuses long before the 1 s that a burst is meant to get. A cached read is charged 1 KB, far above its size. Not changed, for lack of a run to measure it.
- **Warming the outage's code paths at start** is the largest gain left, by the first cause.

## The other faults

These ran on five cores, with 40,000 groups; [the manual](../docs/outages.md#other-faults) has the results. A preloaded library delayed a1's syncs, and the proxy's configuration the link.

- `bench outage` gave a read at the home no round trip when another site served its group, so 15% of all requests were over budget by definition. It now uses the serving site, as its method says. With slow syncs, the share of
  all requests in budget was 74 to 78% before that correction, and is 81 to 94% with it. The writes' budgets are unchanged.
- The ten pairs of sites first ran in one cluster, each about 16 s after the restart of the last. That was too soon: the restarted nodes had not returned or not caught up. 6,417 requests failed with a and c, and 9 to 32% of the reads asked a majority with
  a and c, b and c, and c and d. On new clusters those three pairs failed nothing, and 0.04% of their reads asked a majority.
- A surge from 12,000 to 84,000 a second, with the nodes on three cores, had a goodput of 42,100 with the new client and 42,300 with the old. 54 and 53% of the failures came within 1 s, and latency was normal after 8 and 2 s. These are single runs.
- **That slower recovery was a regression.** A pause in the refusals ended the client's overload in the middle of the surge, and its queue then grew for 5 s again. Within 10 s of an overload, a drain time of 1 s now starts the next.
  Two more runs then had a goodput of 35,200 and 41,400, and were normal after 1 and 2 s.
- With site c cut off and the first version of the change, a surge from 9,000 to 63,000 had a goodput of 42,100, 59% of its failures within 1 s, and was normal after 2 s.

## Against 0.5.0

[The manual](../docs/outages.md#loss-of-a-site) has the alternating runs of 944a7903 and 2b11306f1. They have 600,000 groups and a cut of 30 s, where the reference method has a million and 45 s.
The one run that failed requests did so 6 to 12 s after the heal, on a host with some steal. In the two quiet ones, the standby appears to end on schedule: writes recovered 30 to 36 s after the heal.
**The catch-up still takes more than live traffic leaves.** Its third 10 s, in which the quadratic schedule is steepest, had 6 and 12% of the writes in budget, by the outage's budgets.

The one run at 250,000 failed 2.8 million, against 0.39 million in the trial. It had three times the steal, and only 45% of its writes were in budget before the cut.
I cannot rule out that the client's longer queue makes a lasting overload worse on one machine, where the generator's heap competes with the nodes. 300,000 was not run again.
