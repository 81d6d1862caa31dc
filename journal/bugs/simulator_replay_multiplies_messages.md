# Simulator seed 40816197 exhausted the heap (K12)

**Found by** a batch of simulator seeds. It was first taken for a storm of resends in the product, since the heap ran out in `Replicator.resendEntries`. An independent model read its trace: 61 fetches were sent, and 169,655 received.

**Cause.** `MessageReplay` replayed a message by removing all unequal ones from its frame, so every equal copy came along. Their answers share a frame too, and each replay multiplied them.

**Fix.** It keeps one copy, and draws the same random numbers. On release 0.2.0 with only this change, the seed finishes with no violation, so the product has no amplification of its own there.

**Test.** `MessageReplayTest`.
