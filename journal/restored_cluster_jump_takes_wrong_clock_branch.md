# restored_cluster_jump_takes_wrong_clock_branch

Open; no fix was attempted yet.

**Found by** an independent model testing position jumps, in one run with a clock 12 days ahead.

**Symptom.** All disks were rolled back to a copy that was newer than a `restore --all`, and positions fell by 1.4 × 10^12.

**Cause.** `MapEditor.getOffsetSeconds` takes the offset that the restore has raised for the cluster's creation time. That is in the future, so the first jump is the large one for a wrong clock, and a later jump by the clock does not pass it.

**To try.** Store the earlier time in `jump_seconds` when a restore raises the offset. Message sequences use that field too.

**Test.** `MapEditorTest.jumpPassesALostJumpThatFollowedARestore` is expected to fail.
