# One admission queue

## Problem

With one node down, a surge left its successor failing requests long after the surge had ended, and queued messages stopped. The [earlier work](overload.md) had
bounded the clients' queue by delay, so the cause was unknown.

All runs here are single runs of `bench mail` on four cores of a busy shared machine, with nodes limited to the C1 compiler. Capacities are therefore small, and vary by
tens of percent between runs. In the **successor case**, a1 is killed and b1 shares its core with two busy loops; the other three nodes share two cores. The rate
is 30,000 a second for 18 s.

## What sustained the overload

Counters of b1 in release 0.5.0, a second, with 10,000 transactions a second outside the surge:

| | Before the surge | Its end | 24 to 30 s after it |
|---|---|---|---|
| Commits | 822 | 51 | 72 |
| Reads from leases; reads that asked a majority | 1,351; 3 | 1,087; 1,000 | 203; 2,407 |
| Fetches | 3 | 952 | 2,323 |
| Changes that one peer listed | 73 | 7,597 | 8,953 |
| Lagging groups | 0 | 9,190 | 34,603 |
| Oldest message | 0 s | 24 s | 53 s |
| The loop's share of a core | 18% | 20% | 22% |

The loop served peers before clients, but forwarded calls and deliveries arrive as peers' frames. Nothing bounded them or the other leaders' entries, and votes wait in the same lane.
Once that lane is half a second behind, each wait becomes work for the same lane: leaders probe, voters list, the node marks and fetches, leases lapse so that reads ask a majority, and
forwards time out and are sent again. The same CPU time then commits a tenth as much, so even the normal load is an overload.

I had expected the clients' retries and the half window of deliveries. Neither sustains it.

## Design

| Part | Rule |
|---|---|
| `AdmissionQueue` | Forwarded calls and deliveries leave the peers' lane at once, and wait with the clients' requests, under the same limit on delay |
| `FairQueue` | Deficit round robin by certificate, and then by connection or forwarding node. Deliveries are one more owner, at a third of the weight. A refusal costs no turn |
| `UsageShares` | The write window and the call table refuse their heaviest owner first. Deliveries keep a quarter of the writes. They count nothing until half full |
| `ForwardWindows` | A node that is refused, or gets no answer from a live peer, forwards less. At equilibrium one forward in 17 is refused |
| `InboundLag` | Control frames overtake live ones, so their send times give the lane's lag with no common clock. From 100 ms the node starts no repair. At 500 ms and rising, it goes on standby |
| The client's `Backlog` | Only a growing queue is an overload. It is then kept at 250 ms, and new calls fail at once |
| Retry budget | A client's window settles where the node refuses 1/32 of its demand. Retries of forwarded requests get one refusal for each answer |

## Steps, in the successor case

| Each line adds to the one above | Rate outside the surge | Commits at b1: end of the surge; 24 to 30 s later | Most lagging groups | Oldest message |
|---|---|---|---|---|
| 0.5.0 | 10,000 | 51; 72 | 41,000 | 53 s, rising |
| The queue and the client's backlog | 7,000 | 30; 30 | 26,000 | 37 s, rising |
| Refusals cost no turn; no repair while the lane lags; duplicate pages of change lists are dropped | 7,000 | 311; 554 | 21 | 9 s |
| Forward windows; shares of the write window | 7,000 | 392; 530 | 59 | 2 s |

**The queue alone did not help.** The other nodes went on forwarding up to 2,600 calls a second each, and reading and refusing those took b1's whole loop. A refusal must reach the source.
In the last two runs, b1 was near its capacity at 7,000, and single seconds after the surge still had failures.

These runs had 5,500 a second outside the surge. The first four alternated. The new builds also shed blocks to c, so admission has only part of the credit.

| | Failures a second, 27 to 30 s after the surge | Failures end, after the surge | Oldest message | b1 went on standby |
|---|---|---|---|---|
| 0.5.0 | 686; 2,255 | Not within 30 s | 47; 47 s | |
| The design above | 0; 0 | Within 3; 12 s | 16; 21 s | No; yes |
| With the two fixes below | 0; 0 | Within 6; 6 s | 2; 8 s | No; yes |

- One window covered a node's deliveries to all others. b1's refusals shrank it to 64, and the slow deliveries to b1 then filled it. Another node's refusals now leave 1,024, and a delivery may wait 2 s for admission.
- A saturated node refuses in rare batches, and a client's window shrank only in ticks with a refusal: b1 refused 15,000 requests a second and served 400. The decrease now follows the elapsed time.

## The client's windows

Five healthy nodes shared two cores. The rate was 7,000 a second, with a surge of 30 s.

| | Offered | Goodput; commits | Failures within 1 s | Recovery | Oldest message |
|---|---|---|---|---|---|
| A tick of 50 ms lowers the limit by up to 25%, and it doubles after 0.5 s without a refusal | 49,000 | 34,900; 3,960 | 49% | 2 s | 1.4 s |
| By up to 7%, with slower growth; both sides remember an overload for 3 s | 63,000 | 31,600; 3,630 | 71% | 3 s | 2.2 s |
| A node's three windows share that state; its age counts from the first refusal | 63,000 | 27,700; 3,610 | 80% | 2 s | 1.2 s |

A later pair of runs at 63,000 compared the final windows with 0.5.0. Offered 21,000, the same build had served 15,900 with 2,950 commits, which bounds the capacity.

| | Goodput; commits | Oldest message |
|---|---|---|
| 0.5.0 | 50,600; 2,460 | 18 s |
| Final | 25,500; 3,200 | 1.1 s |

**0.5.0 answers twice as many requests in this surge.** With shared cores its write window refused the writes, and cheap reads took their time. The final run had 74% of its failures within 1 s, and its last ones 2 to 4 s
after the surge. It had not regained its earlier share in budget for three seconds in a row when it ended, 8 s after the surge.

The first version oscillated. A refusal arrives 250 ms after its request, so five ticks reacted to the same excess. The queue then ran empty, both sides took the next wave for a new burst, and
requests waited for 1 to 4 s throughout.

- **Tail drop alone failed.** I wanted every refusal to be immediate, so the first `Backlog` never dropped a waiting call. At five times the capacity, the queue of the first 3 s then ran into its timeout.
- **The first 4 to 5 s of a surge still fail late.** That is the fifth of the failures that take over 1 s. Until then a surge looks like the backlog of a failover, which must fail nothing. The client's own rate does not
  tell them apart, because a failed site's users double it too.
- **The limit must fall from the tick's peak.** It fell to twice the outstanding requests, which are few when a batch's refusals follow its answers. A model at 90% of the capacity then never left its overload.
- Growth in proportion to the demand was meant to keep the ratio of reads to writes. Commits are still 13% of the goodput instead of 20%, so read the commits beside the total.
- The limit of 65,536 calls in flight was below a 2.5 s stall at 40,000 a second. It is now 262,144.

## A stall near the capacity does not end

Five nodes on two cores got 12,600 a second, and failed nothing for 14 s. Then b1 was paused for 1 s, and c1 16 s later. **Requests failed from 4 s after the first pause to the end of the run:** 82,780 in 28 s, at a goodput of about 10,000.
Each sampled node had shed blocks, which frees nothing on shared cores. Listed changes were 1,000 to 4,000 a second at each, against at most 540 at 7,000 a second, and up to two thirds of a node's commits left their batches. c1 also went on standby after its pause.
The run had no control without pauses, and the machine was busy, so the rate may have been above the capacity. Repeat it on dedicated cores, with and without shedding.

## A batch job beside `mail`

Three nodes had one core each. `mail` ran at 1,500 a second, which alone is 99.7 to 100% in budget in most seconds. Another certificate kept 10,000 commits in flight (`--interference small-writes`).

| | `mail` in budget; its writes | Commits a second at the job's node |
|---|---|---|
| Fair queue | 53 to 70%; 0 to 8% | 7,300 to 12,800 |
| **The job also yields** | 98.6 to 100%; 91 to 100% | 2,300 to 2,900 |

A later build, with 128 requests in each event instead of 16 writes, had 91% in its first measured second and 98.5 to 100% in the others. These are samples of every third second.

Fair shares prevent failures, but not delay. A saturated loop has iterations of 10 ms, and a write passes six. Only idle time helps, and it costs the job three quarters of its rate.

| Who is slowed | Verdict |
|---|---|
| The heaviest certificate, by a rate limit in the node | Not built. A successor's main application would fail requests to keep a small one 20 ms faster, and the limit would sustain the overload |
| Requests with long timeouts | Not built. The same, for an application that has them |
| **A closed loop, by its own client** | Chosen. The node only says that the certificate delays others. A client whose calls in flight are constant loses no call by sending less. If their number rises by 5%, it stops yielding |

So a job with a fixed rate, a gRPC client and a job whose calls are all forwarded got equal shares, but did not yield. [The node's limit](certificate-limits.md) has replaced the yielding.

## Unary calls after a pause

A node refused unary calls unread as soon as one had waited 100 ms, which a pause of 200 ms causes. Now a certificate's calls must have waited that long for a second.
