# budgets_exceed_small_heap

Fixed by [the memory pool](../memory-pool.md). This page has the earlier changes, which narrowed it.

**Found by** the model that listed [the bounds of a node's memory](../memory-bounds.md).

**Symptom.** At `--node-memory 768`, a heap of 345 MiB, a node can exit with `OutOfMemoryError` while every site leads a stream of writes of about 15 MB. It happened in one of two runs with five sites
and slow links, and in one of three runs of the message in [procedure_writes_exhaust_heap](procedure_writes_exhaust_heap.md), after that fix. With 0.4.0 it happened in one of two runs with five sites.

**Cause.** Each stage has its own budget of at least 40 MiB, and admits one item more. That heap holds 22 such items. A dump at an exit had 299 MiB: 63 of entries, 61 of received frames that waited
for the event loop (one for each peer), 61 of unsent frames, 20 of calls, 16 of a message that waited for a load, and one item being decoded. Dumps at exits with a heap of 250 MiB had up to 122 MiB of entries.

**Changes.** 0.4.0 [shares a frame's bytes](peer_frames_copied_for_each_peer.md), and counts unwritten effects in the backlog. Since then:
1. A received frame of 2 MiB or more stays in its connection's off-heap buffer until it has a reservation from one budget for all peers. The event loop always releases it, so nothing deadlocks.
2. A follower marks an accept of 16 KiB or more as missed while other leaders' tails take 1.5 times the budget. The leader repeats it. That [could deadlock](slow_link_uncommitted_tails_heap.md),
   but undecided tails are evicted, and one accept each second passes anyway. An accept that replaces a large tail also passes.
3. A leader's budget for large writes is reduced by the tails that it holds for others, to no less than a quarter.

**Results.** The most that was live after a full collection, at any node. The machine had far more runnable threads than cores.

| Load | 0.4.0 | 1 and 2 | All three |
|---|---|---|---|
| Five sites, links of 10 MB/s, large and small writes, large scans | An exit at 301 MiB; 291 | 316 | 244, 235, 258, 283 |
| The same with a heap of 250 or 280 MiB | Not run | Three exits at 250 | One exit at 280 |
| Five sites lead large writes, one is paused | 267 | 266 | 191 |
| Five sites lead large and small writes for 50 s, and are paused in turn | 287; no exit | Not run | 244 |
| Five sites lead large writes, with a heap of 250 or 280 MiB | Not run | Three exits at 250 | No exit at 280; 231 |
| Three sites lead large writes for 30 s | 237; 155 commits | Not run | 209; 157 commits |
| One site leads large writes for 30 s | 150; 178 commits | Not run | 137; 177 commits |
| One message whose handler writes 15 MiB to 150 groups | 221 | Not run | 204 |

**Wrong guesses.** The first two changes remove the terms that grow with the peers, and were expected to suffice. The peak did not fall: a node's own tails, the others' and the retained entries still added up.
Write-backs seemed to copy entries, but already share them.

**Not built at that time.**
- Dividing a leader's budget by its peers slows a single busy site, and does not protect a follower with a smaller heap or more peers.
- Refusing work by the heap's measured use needs a recent full collection, and the simulator could not repeat it.
- One budget for all stages is the remaining fix. It must count an entry once, although its tail, its batch and several links refer to it. Unsent frames, 60 MiB in the last dump, have only a limit for each link.
- A limit for the unsent frames of all links was examined for 0.5.0, and no variant is safe. If a full budget drops new frames, the links to a few paused peers hold it, and large writes to a healthy majority stop until those
  connections fail. If each link may still queue one frame, the sum still grows with the peers. Evicting other links' frames frees none that is being written, and on slow links the resends can evict each other indefinitely.
  Accepts also share the bytes of their tails, so dropping them would often free nothing.

**Cost.** A large frame waits for one more iteration of the event loop. A refused accept is sent twice. While all sites write much, a leader with the smallest heap has one entry of 15 MB in flight instead of three.

**Tests.** `PeerConnectionTest.decodesTheLargeFramesOfAllPeersWithinOneBudget`; `TransferMemoryScenarioTest.tailsOfOtherLeadersDoNotGrowWithTheirNumber` and `leaderProposesFewerLargeWritesWhileItHoldsTailsOfOtherLeaders`.
Each fails without its change. The second counted every vote as a tail, also one for an empty log, and now counts those for entries. `everySiteCommitsMoreLargeWritesAtOnceThanAFollowerAccepts` guards against a deadlock.
`PeerMemoryTest.unsentFramesDoNotGrowWithTheNumberOfPeers` showed the term of the unsent frames, and passes with the pool.
