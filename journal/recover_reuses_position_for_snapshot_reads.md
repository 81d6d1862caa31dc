# recover_reuses_position_for_snapshot_reads

Open; no fix was attempted yet. A regression of [jump_read_precedes_tail_commit](jump_read_precedes_tail_commit.md), which stays because its own wrong answer needed only a reboot.

**Found by** an independent model testing that fix, in one run on real processes.

**Symptom.** A leader stops with unacknowledged writes, its successor commits others at those positions, and the successor's majority is lost. After `node recover`, snapshot and `AT_LEAST` reads gave a lost commit's position with the tail's rows, in 12 of 12 groups.

**Cause.** A recovery applies the jump only to a group whose rows it gives up. An adopted tail keeps its earlier positions until the jump's entry, and those two kinds of read do not wait for that entry.

**To try.** Apply the jump when a recovery adopts a tail.

**Test.** `PositionScenarioTest.snapshotOfAnAdoptedTailHasNoLostPosition` is expected to fail.
