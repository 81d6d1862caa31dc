# read_error_blocks_prune

**Found by** an independent model testing backups.

**How it showed.** After one failed read in `backup verify`, `backup prune` refused for as long as it kept that backup.

**Cause.** It took every marker for damage, and only a backup that reused the pack cleared the marker of a read error.

**Fix.** `prune` reads each marked pack of a kept backup, and goes on if its checksum matches. That also covers the markers of a restore, and a pack that the operator has put back.

**Rejected.** Removing a marker of damage too: a backup should not reuse a pack that has once been read wrongly.

**Cost.** One read of each marked pack.

**Test.** `RetentionPolicyTest.markedPackBlocksPruningOnlyWhileItIsDamaged`.
