# second_replace_leaves_shards_behind

**Found by** an independent model testing membership.

**How it showed.** After `node replace a1 a2` and the death of a2, `node replace a1 a3` succeeded, and half of the shards stayed assigned to a2.

**Cause.** A replacement gets the target shards of the replaced node, which had already passed them on.

**Fix.** The command is refused for a leaving or draining node whose shards are moving to another, and names that one. Replacing it moves all of them.

**Rejected.** Giving a3 all shards that a1 holds. a2 would still be an owner, and the balancer would give it half of them again.

**Test.** `OutageProgressScenarioTest.secondReplacementIsRefusedAndReplacingTheFailedOneMovesAllShards`.
