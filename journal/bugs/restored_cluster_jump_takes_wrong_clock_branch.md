# restored_cluster_jump_takes_wrong_clock_branch

**Found by** an independent model testing position jumps, in one run with a clock 12 days ahead.

**Symptom.** All disks were rolled back to a copy that was newer than a `restore --all`, and positions fell by 1.4 × 10^12.

**Cause.** `MapEditor.getOffsetSeconds` took the offset that the restore had raised for the cluster's creation time. That is in the future, so the first jump was the large one for a wrong clock, and a later jump by the clock did not pass it.

**Fix.** The creation time comes from the shard's base offset, which is frozen before the restore's jump. That also repairs the clusters that release 0.4.0 has restored.

**Rejected.**

- Storing the creation time in `jump_seconds` at the restore. Message sequences use that field too, and restored clusters would stay as they are.
- Measuring every first jump from a constant date. The positions of a cluster created later would then be far above the time, and [a recovery](recover_moves_position_backwards.md) would not pass a group that was restored from it.

**Other places.** Nothing else reads an offset as a time. Releases before 0.4.0 added a restore to the base offset, and kept no creation time. Such a cluster's first jump is still the large one until the clock reaches that offset, usually 12 days after its restore.

**Cost.** None.

**Test.** `MapEditorTest.jumpPassesALostJumpThatFollowedARestore`.
