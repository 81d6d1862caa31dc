# slow_link_uncommitted_tails_heap

**Found by** an independent model testing load. The loads of stored tails and `Frames.decodeFrame` were leads from reading.

**Symptom.** Large writes above the bandwidth between sites ended the leader with `OutOfMemoryError` within a minute.

**Cause.** An entry stays on the heap until it commits, but counted only while its call was pending. Each timeout admitted the same bytes again.

**Fix.** `replica/HeapTails` counts the tails of all cached replicas.
- A process's own tails limit its writes: large ones at `maxBufferedBytes`, small ones at twice that, so that large writes do not stop the others. They also limit
  the elections that would pin a large tail, and the adoption of one from a promise.
- Calls that have timed out leave the group's write queue at the next tick.
- A resend of 256 KiB or more waits for the link in the [reply queue](catch_up_large_entries_heap.md), which drops its repeats.
- A disk of 0.2.0 can hold more tails than a heap. `Recovery` leaves a stored tail in the store unless a record commits or replaces it. `TailLoader` loads tails in turn, while those of
  other leaders are below the limit, and the evictor removes idle large ones above it.

**Options.** Followers could refuse accepts above a limit. Two leaders whose budgets are full then refuse each other for good, and with separate budgets five sites still can. So a follower
always accepts, and evicts a tail that stays undecided. For the same reason one stored tail is loaded each second even above the limit: the pinned tails of two nodes may each need the other to load one.
A [later fix](budgets_exceed_small_heap.md) refuses large accepts after all, with that same exception.

**Other places.** `Frames.decodeFrame` allocated a backup object's size, up to 256 MiB, before the checksum had covered it. It now decodes as a stream.

**Result.** `--node-memory 768`, 10 MB/s, 15 writes of 16 MB in flight with a timeout of 2 s, for 100 s: no node exited, and 64 entries committed, which is the link's rate.
The leader had at most 190 MiB live. It had 236 MiB while timed-out calls still waited for their responses in the write queue.
With the same load, 0.2.0 exited after 11 s. This build started on its disks, and was fully replicated after 9 s with at most 114 MiB live.

**Cost.** A leader commits at most a tenth of its heap in each round trip: 440 MB/s at 90 ms with the smallest heap. The load of a group with a tail takes a second store read.
A small request to a procedure that writes much counts as a small write.

**Tests.** `TransferMemoryScenarioTest.leaderRefusesLargeWritesWhileItsTailsFillTheBudgetAndStillCommitsSmallOnes`, `TailLoaderTest`, `RecoveryTest.storesAPromiseWithoutLoadingTheTail`, `FramesTest`.
`restartedNodeResolvesMoreStoredTailsThanItsBudgetHolds` also passes without the fix: it guards against a deadlock of the limits.
