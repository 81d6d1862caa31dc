# damaged_backup_counts_as_deleted

**Found by** the model that fixed [delete_cannot_free_full_repository](delete_cannot_free_full_repository.md), as a cost of that fix.

**How it showed.** A backup that had lost `started/ID` and one index gave `NOT_FOUND`, and the next delete removed its other partitions.

**Cause.** The late manifest of a deleted backup leaves the same objects.

**Fix.** Once `create` has seen both manifests, it rewrites `ids/ID` as confirmed. A confirmed backup exists while its finished manifest does. Each `create` also confirms the earlier finished backups, which covers those of 0.6.0.

**Cost.** One small write and a few listings for each backup.

**Test.** `BackupFaultsTest.backupWithoutItsStartedManifestAndAnIndexIsReportedAsDamaged`.
