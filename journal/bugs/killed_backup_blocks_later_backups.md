# A `create` that was killed just after its start blocked later backups

## How it showed

Found by an independent model testing backups. Every rerun was refused with "Another backup is running", until `cancel` or the cut's expiry.

## Cause

The run id reached the shard map before the repository, so the next command could not recognize the cut.

## Fix

The [lease](backup_create_joins_running_backup.md), which is named by the run id, is written before the cut starts. A cut with a stopped
lease and no resumable manifest is ended and replaced.

## Other places

The same rule covers a kill between `finished/ID` and the end of the cut, a backup that was deleted while it ran, and a damaged
`started/ID`. A killed `create FILE` has no repository, so it still needs `cancel`, as its error says.

## Cost

A command whose cut never started leaves an object of a few bytes.

## Tests

`BackupRepositoryTest.cutOfACommandThatStoppedBeforeItsManifestIsReplaced`.
