# A backup succeeded although its volume was unmounted for a while

## How it showed

Found by two independent models testing backups. A node wrote packs below the bare mount point. The backup and the next one reported
success, and could not be restored.

## Cause

Each write created any missing directory, including the root, and nothing was checked before the finish.

## Fix

`create` confirms every index and pack as the command sees them; see [the commit protocol](../backup-commit-protocol.md). A `DirectoryStore`
also remembers the first subdirectory in which it saw an object. While that is absent, a write fails, and so does a read, listing or delete
that finds nothing. So no rows reach the local disk, and a delete never takes an unmounted volume for a repository without indexes.

## Rejected options and wrong guesses

Refusing to create the root is not enough, since the root may be the mount point. Comparing its inode number was rejected, because FUSE and
overlay file systems need not keep it.

## Other places

A pack that a lifecycle rule has removed is found by the same listing. A volume that is unmounted on every host for the whole command cannot
be told from a new repository.

## Cost

One `stat` for each write and each absent object.

## Tests

`ObjectStoreTest.unmountedVolumeIsNeitherEmptyNorCreatedAgain`, `CommitProtocolTest.partitionWhosePackIsLostOrTruncatedIsCopiedAgain` and
`backupDoesNotFinishIfItsIndexesNeverAppear`.
