# One damaged manifest blocked the repository

## How it showed

Found by an independent model testing backups. After one bit of `started/X` was inverted, `create --full`, `list` and the delete of X all
failed.

## Cause

Each read that manifest first, although `finished/X` has the same fields.

## Fix

`finished/ID` is used where it exists. The previous time comes from the id. `create` skips an unreadable manifest, `list` names it, and
`delete` needs none of the backup that it deletes. Nodes check only that a manifest exists.

## Other places

A damaged index or finished manifest blocked the delete of every other backup. That delete now succeeds, but keeps all packs and says why,
until the damaged backup is deleted or repaired. Foreign names are ignored.

## Cost

None.

## Tests

`BackupRepositoryTest.backupWithDamagedManifestsBlocksNoCommand` and
`CommitProtocolTest.deleteKeepsAllPacksWhileAnIndexOfAnotherBackupIsUnreadable`.
