# One unreadable pack failed every incremental backup

## How it showed

Found by an independent model testing backups. Each read of one pack failed with EIO. Every incremental `create` failed with "Input/output error", and
no message named the file.

## Cause

The rule that an I/O error is never "absent" had been applied to every read, also where the data is optional. The check of reused packs ended the
task, and the pack stayed the first one to check.

## Fix

Where a read only saves work, an I/O error now has the effect of damage: the object is not used.

| Unreadable | Effect |
|---|---|
| A pack, in the check of `create` | Its groups are copied again, and a notice names it |
| A pack, in `verify` or `restore` | The error names it, and it is marked as damaged |
| The base's manifest, index or chunk list, or an index of the running backup | The data is copied again |
| A manifest, in `list` | It is among `unreadable_backup_ids` |
| Another backup's manifest or index, in `delete` | All packs stay, with `kept_packs_reason` |

Every error of a directory names its file. Listings, tombstones and garbage lists still fail the command, because safety depends on them. So a
garbage list that a stopped delete has left, and that is also unreadable, fails `create` until it is readable or removed.

## Cost

A transient error cannot be told from a bad sector, so it costs a second copy of the affected groups, unless [only `verify` or `restore` met it](transient_read_error_marks_pack_damaged.md). One in the manifest of a stopped backup makes `create`
take a new cut.

## Tests

`TaskExecutorTest.checkReportsAnUnreadablePackAsUnusable`, `CommitProtocolTest.readErrorInTheBaseFailsNeitherACreateNorADelete` and
`packThatAReaderCouldNotReadIsNotInherited`, and `ObjectStoreTest.readErrorNamesTheFile`.
