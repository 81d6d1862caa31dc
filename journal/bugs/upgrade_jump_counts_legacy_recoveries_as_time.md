# upgrade_jump_counts_legacy_recoveries_as_time

A regression of the fix of [restored_cluster_jump_takes_wrong_clock_branch](restored_cluster_jump_takes_wrong_clock_branch.md).

**Found by** an independent model testing upgrades.

**Symptom.** Release 0.2.0 restored a cluster and ran `node recover`. After an upgrade, and 12 days later a rollback of all disks to before it, positions were lower by 1.4 × 10^12. The lost ones were still refused.

**Cause.** That fix read the shard's base offset as the cluster's creation time. The offset also has 10^12, or 11.6 days, for each recovery of an earlier release. The time was then in the future, so the first jump was the large one for a wrong clock.

**Fix.** `MapEditor.getOffsetSeconds` subtracts the shard's own earlier jumps.

**Cost.** None.

**Test.** `MapEditorTest.jumpPassesALostJumpThatFollowedARecoveryOfAnEarlierRelease`.
