# A restore erased, created or kept listing groups that did not exist at the cut

Also `restore_creates_absent_groups` and `job_calls_groups_that_restore_deleted`.

**Found by** independent models that tested backups and jobs on real processes.

## How it showed

- `restore --all`, by default or with `keep`, emptied a group that was created after the backup, if a call had read it before.
- `restore --all` put a group whose only request had been refused at position 2.
- After `--other-groups delete`, the emptied groups were listed, and a job wrote to them.

## Cause

A backup holds a group with only hidden entries, for its records, and the restore took that for a group without rows. Its check of the other groups sent resends, which take positions.
An emptied group had no state that said so: `is_deleted` would make dead letters of the messages that should create it.

## Fix

The definition is that of [writeless_call_creates_group](writeless_call_creates_group.md).

- An export and its `GroupEntry` say `is_unwritten`. Such an entry is not counted, gives `NOT_FOUND` for `--group`, and is one of the other groups for `--all`.
- Its records still matter, in another cluster or after a loss. A chunk with `adds_records_only` adds them in a hidden entry, and does nothing unless the target is at position 0. The leader decides that, so no write can come between.
- For a backup of 0.6.0, `BackedUpGroups` reads the first chunk of each entry without rows and history id. `client_position` alone would miss a group that was written between the cut and its copy.
- The empty entries of the check, and those that release before-images, are first copies, and so hidden.
- Emptying skips a group at position 0, and otherwise sets `is_unwritten`. It uses the backup's records of that group, if any. The next write or delivery clears the flag.

## Rejected

Leaving unwritten groups out of backups. A replayed named id would then execute again in a new cluster.

## Limits

- Below cluster version 3, emptied groups are still listed, and the records of unwritten groups are not added.
- A group that 0.6.0 had already given a position, by a refresh, a resend or a restore, is in its backups as an existing group without rows. Nothing tells it from a group whose rows were deleted.

## Cost

Up to two reads and two hidden entries for each absent group that a restore might empty. One more chunk read for each entry without rows that has changed during its backup.

## Tests

`UnwrittenGroupBackupTest`, `BackedUpGroupsTest`, `UnwrittenGroupTest`.
