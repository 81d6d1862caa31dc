# A delete could not free a full repository

## How it showed

Found by an independent model testing the new [commit protocol](../backup-commit-protocol.md). In a bucket over its quota, or on a full volume,
`backup delete` failed and freed nothing. Release 0.2.0 did not have this bug.

## Cause

A delete wrote a tombstone before it removed anything, and a garbage list before it removed a pack.

## Fix

Each of the two writes has a replacement that needs only reads and deletes. It applies after any failure of the write, whose cause S3 servers
do not report uniformly.

| Write | Replacement | Why it is safe |
|---|---|---|
| Tombstone | Remove `started/ID`, then `finished/ID` | `create` already checks `started/ID` after it writes its manifest. A finished manifest that lacks both `started/ID` and an index is ignored, which covers a `create` that crashes in between |
| Garbage list | After listing the packs, read the catalog, the indexes and the catalog again. Go on only if both catalogs have the same backups, all finished | `started/ID` is the flag of `create`. A backup that starts later uses only new packs and those of listed backups |

The second catalog is needed because a backup can be deleted after a newer one has read its index, and before this delete does.

Both rest on a removed `started/ID` staying absent, which a delayed duplicate of its PUT would break. So that PUT is sent once, and a failed one is
repeated with a new id. A backup without `started/ID` is no base.

## Rejected options

- A reserve object that the delete removes first. A bucket can exceed its quota by any amount, another writer can take the freed space, and
  existing repositories have no reserve.
- An empty tombstone, or a rename. A bucket over its quota refuses every PUT.
- The usual check for running backups in place of the garbage list. A copy of a cluster can hide a running backup from it.

## Cost

- While the repository is full, packs stay until every unfinished backup is deleted, including old ones. `kept_packs_reason` names one.
- A failed PUT of `started/ID` that took effect leaves an empty unfinished backup in the list.
- If such a delete stopped after it had removed the indexes, repeating it gave `NOT_FOUND`, which was [a bug](interrupted_delete_on_full_repository_not_repeatable.md).
- A backup that has lost both `started/ID` and an index to outside damage counts as deleted.

## Tests

`CommitProtocolTest.deleteFreesAFullRepositoryAfterAFailedCreate`. The tests with `WithoutWrites` in their names repeat the faults at each operation and
the interleavings for a delete whose writes all fail. `ObjectStoreTest.putObjectOnceIsNotRetried`. `deleteWithoutWritesKeepsThePacksOfBackupsThatAreReplacedDuringIt`
runs two creates and two deletes during such a delete, and loses a pack without the second catalog.
