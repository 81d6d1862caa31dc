# restore_lease_is_not_exclusive

**Found by** the model that fixed [prune_deletes_backup_under_restore](prune_deletes_backup_under_restore.md), by reading.

**How it showed.** A `delete` or `prune` that had looked for leases still removed a backup whose restore started afterwards.

**Cause.** Only the restore announced itself.

**Fix.** A delete holds a lease of its own from before its last look for a restore's until its tombstone. A restore writes its lease, waits for a delete's, and then checks that the backup exists.
Each writes before it reads, so one sees the other.

**Remains.** A command that is paused for 16 s counts as stopped. A restore that cannot write the repository shares nothing writable with a `delete`, which needs no cluster; it warns, and fails if its backup disappears.

**Cost.** One write, one listing and one removal for each deleted backup.

**Test.** `RetentionPolicyTest.deleteAndRestoreOfOneBackupNeverBothProceed`.
