# restore_lease_is_not_exclusive

**Found by** the model that fixed [prune_deletes_backup_under_restore](prune_deletes_backup_under_restore.md), by reading.

**How it showed.** A `delete` or `prune` that had looked for leases still removed a backup whose restore started afterwards.

**Cause.** Only the restore announced itself.

**Fix.** A delete holds a lease of its own from before its last look for a restore's until its tombstone. A restore writes its lease, waits for a delete's, and then checks that the backup exists.
Each writes before it reads, so one sees the other.

**Remains.** A command that is paused for 16 s counts as stopped. A restore that cannot write the repository shares nothing writable with a `delete`, which needs no cluster; it warns, and fails if its backup disappears.

**Cost.** One write, one listing and one removal for each deleted backup.

**Test.** `RetentionPolicyTest.deleteAndRestoreOfOneBackupNeverBothProceed`.

## Locks in a directory

**Fix.** A shared file lock needs only read access. A restore takes one on the backup's id marker, and a delete takes an exclusive one until its tombstone. That also covers a paused command.
On real processes, a delete beside a restore without a lease made it fail with a missing pack before the fix. It is now refused, and succeeds after the restore.

The marker is used because a process loses its lock when it closes any descriptor of the file, and a restore reads the manifests. The first `create` of this release replaces the markers of earlier backups, which ends their locks.

**No fix is possible for S3,** or a file system without locks. A read changes nothing that another client can see, and `delete` must work without a cluster. So a delete sees the same with and without such a restore, and must succeed in the second case.
Refusing such a restore would prevent a recovery with read-only credentials.

**Tests.** In `RetentionPolicyTest`, `keepsABackupDuringARestoreThatCannotWriteItsDirectory`, and the expected failure `keepsABackupDuringARestoreThatCannotWriteAStoreWithoutLocks`.
