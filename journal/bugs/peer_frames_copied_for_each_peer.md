# peer_frames_copied_for_each_peer

**Found by** the model that fixed the other heap bugs, in a run that fills as many [budgets](../memory-bounds.md) at once as it can.

**Symptom.** Five sites with `--node-memory 768` and links of 10 MB/s. Each site led writes of 16 MB, two also small ones, and one served large scans. In one of two runs a node exited with `OutOfMemoryError`.
Each node had 237 to 315 MiB live, of 345.

**Cause.** Heap dumps of four nodes showed about twelve copies of 15 MB each, in every stage: requests, tails, WAL batches, store writes, received frames. No budget was exceeded by more than its one item.
The largest part without a budget was up to three encoded frames that waited in TLS handlers: a link copied each entry, for each peer.

**Fix.** A frame of 2 MiB or more is written as references to its entries, which the tail and the other links share.

**Wrong guess.** The tails of four other leaders were expected to fill the heap. They took 34 to 63 MiB together with the node's own.

**Result.** The same load left 183 to 263 MiB live, and no node exited. That is more room, and no proof: the budgets still add up to more than this heap.

**Cost.** None measured. A large frame is copied once less.

**Test.** `PeerConnectionTest.writesALargeFrameWithoutACopyOfItsEntries`.
