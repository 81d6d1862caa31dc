# slow_poll_refuses_unary_calls

**Found by** the [measurements of unary overloads](../overload.md#unary-calls-measured-against-the-target). **Fixed** in 0.6.0.

**Symptom.** At about half of a node's capacity, some unary gRPC calls get `OVERLOADED` in single seconds. This was first seen up to 9 s after an overload, and taken for a slow
recovery, but it needs no overload. A refused call has no effect, and can be retried.

**Cause.** `UnaryCallShedder` refuses the rest of a poll that has read 256 calls and taken 40 ms. It judges each poll alone, by elapsed time, so it cannot tell a burst from an overload.
A build that logged each such poll ran on one core. At 6,000 calls a second, the polls that refused had read 385 to 966 calls in 40 to 108 ms, of which the I/O thread had run
for 15 to 29. Young collections of 15 to 34 ms coincided with about half of them, and the node's other threads share the core. The rule for the event loop's backlog refused none of those calls.

**Attempt.** A token bucket of 4,000 calls, refilled at 2,000 a second, admitted the calls of a poll between 40 and 250 ms. d15fd1cf has it, and the next commit removes it.

`UnaryLoad` ran with 800 connections against three sites with `--node-memory 1024`. The node had one core, and its peers and the generator shared three, on a busy machine. The builds alternated, with five
new clusters each. An overload was 28,000 calls a second, for 10 s in the first four and 28 s in the others. Then came 11 s at 6,000, with a `SIGSTOP` of 200 ms after 5 s.

| | f5b91470 | With the token bucket |
|---|---|---|
| Refusals later than 2 s after each overload | 1,725; 2,348; 0; 1,815; 820; 2,060; 302 | 17,562; 0; 0; 354; 0; 0; 0 |
| Goodput in the overloads, a second | 8,400 to 12,100; mean 10,300 | 5,200 to 9,900; mean 8,200 |
| Clusters in which grants were missing | 0 | 2 |

**It was not kept, because it seems to make the overload worse.** In one cluster the node [shed its shards](../slow-machines.md), and goodput halved. In another, 164 commits got `OUTCOME_UNKNOWN` from a change of leader,
and the 17,562 refusals followed; `sheddings_total` was not read there. Longer polls probably delay the event loop enough for the node to count as slow. That is not verified, and the sample is small: one warm cluster
that switched between the two rules had the same goodput with both in seven overloads each, and no error but `OVERLOADED`. There, a bucket of half the size and rate ran empty after two of seven overloads.

**Fix.** A slow poll refuses calls only during an overload. That starts when consecutive polls have been slow for 500 ms, or with a refusal for backlog or memory, and ends after 1 s without a refusal.
So a lasting overload gets the former rule.

The first version ignored the other refusals, and ended an overload after 500 ms. It lost a quarter of the goodput, probably because it kept leaving the overload state and admitting long polls.
Both were changed at once. Each version alternated with the former rule on three new clusters, set up as above but with 400 connections and 18,000 calls a second for 20 s.

| | Former rule | New rule |
|---|---|---|
| First version: goodput a second | 8,900; 12,500; 10,100 | 7,300; 9,000; 7,500 |
| Final version: goodput a second | 9,300; 9,200; 9,900 | 9,100; 9,800; 10,000 |
| Final version: refusals in 9 s at 6,000, with a pause of 200 ms | 1,111; 1,028; 142 | 1,685; 0; 0 |

No node shed its shards, but each overload was within about the node's first minute. The 1,685 refusals were not traced. The rule for the event loop's backlog is unchanged, and a pause of 200 ms can trigger it.

**Tests.** `UnaryCallShedderTest.admitsASmallBurstDespiteAPause`, in which the former rule refused 244 of 500 calls, and `refusesCallsOnceEveryPollHasBeenSlowForLong`.
