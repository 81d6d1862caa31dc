# handover_to_full_disk_drops_copies

**Found by** an independent model testing the handover of unreported copies before a removal. No release has it.

**How it showed.** One node's disk was full, and two had space. A decommission succeeded, and all 40 discarded tails of the removed node were gone.

**Cause.** A full receiver acknowledged a tail without storing it, so that a rebuild would not wait. The sender could not tell that from a stored copy, and chose the same receiver for each.

**Fix.** The receipt says that the copy is dropped, and the sender tries the other members. It gives the tail up only when it comes back to a receiver that has already dropped it.

**Cost.** If every other node is full or silent, each silent one delays eight tails by three leases.

**Test.** `SavedCopyScenarioTest.discardedTailIsNotHandedToAFullDisk`, and the tester's script on a full tmpfs.

**A wrong guess.** The test first filled the disk before the node was drained. The removal then waited, as documented, since a shard would have had no majority with free space.
