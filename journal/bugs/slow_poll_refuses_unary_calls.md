# slow_poll_refuses_unary_calls

**Found by** the [measurements of unary overloads](../overload.md#unary-calls-measured-against-the-target). **Open.**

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

**Untried.** Refill the bucket only after a second without a slow poll, so that a lasting overload gets exactly the present rule. Any attempt must also compare `sheddings_total` in long overloads, after the node's first minute.

**Test.** `UnaryCallShedderTest.admitsASmallBurstDespiteAPause` pauses one poll of an idle node, which then refuses 244 of 500 calls. It passes with the token bucket.
