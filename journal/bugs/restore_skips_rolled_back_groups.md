# restore_skips_rolled_back_groups

**Found by** reading, during the fix of [resumed_restore_skips_emptied_groups](resumed_restore_skips_emptied_groups.md). A test that drops one task's commits shows it. No rollback of real disks was timed into a restore.

**Symptom.** `backup restore --all` keeps retrying while a majority of a shard's voters return from older disks. It then reports success, although the groups that it had passed have their earlier rows again.

**Cause.** The command visits each group once. Only `node recover`, or a rollback of the map to before the restore's start, made it fail.

**Fix.** Every such loss makes positions jump. The command compares the shards' jump offsets before and after its pass, and repeats the pass until they are equal (`BackupRestorer.repeatUntilNoJump`).
A group that still has the restore's id is skipped, so a reboot that has lost nothing discards no later write.

**Rejected.** Comparing `recovery_count`, which a rollback of the map can repeat. Failing the restore at each jump, which would make a power loss start a new generation.

**Other places.** The restore of a backup that is no cut has the same loop, which also covers a `node recover` during it. The restore of one group ends with one commit, and a lost chunk makes the next one fail.
A rollback whose jump is recorded only after the last comparison is like one after the command: it loses acknowledged commits, as documented.

**Cost.** Two reads of the map, and one more pass after a jump.

**Test.** `BackupRestoreTest.repeatsThePassDuringWhichPositionsHaveJumped`.
