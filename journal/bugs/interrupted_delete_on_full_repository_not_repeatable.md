# interrupted_delete_on_full_repository_not_repeatable

## How it showed

An independent model testing [the delete in a full repository](delete_cannot_free_full_repository.md) let an S3 mock fail while the packs were removed. The repeat gave `NOT_FOUND` and freed nothing.
Release 0.2.0 did not have this bug.

## Cause

A full repository refuses the tombstone. The delete removes the manifests and the indexes before the packs, so nothing names the backup during its longest phase.

## Fix

`create` writes the marker `ids/ID` before the backup's first pack, and a delete removes it last. The marker only tells a repeat from an unknown id. Nothing else reads it, so the
[commit protocol](../backup-commit-protocol.md) needs no new argument. A delete that completes also removes the markers of the other absent backups, whose packs it has freed.

Backups of earlier releases have no marker. The next `create` writes theirs too. Until then, the delete of a finished one removes `started/ID` and the indexes, and keeps `finished/ID`
to the end. Such a manifest was already ignored. A damaged one stays too, and [is ignored once its indexes are gone](two_damaged_manifests_block_full_repository.md): nothing can restore or reuse that backup. It was first thought that it had to go before its packs.

## Rejected options

| Option | Why not |
|---|---|
| Remove unused packs before reporting `NOT_FOUND` | A mistyped id would empty a repository whose manifests are missing, such as one that is still being copied |
| Remove the backup's indexes after its packs | A `create` that crashes just after writing `finished/ID` would leave a listed backup with all indexes and no packs. And a `create` that the quota stopped may have no index |
| Keep `finished/ID` for every backup, with no marker | An unfinished backup has none. And a delayed duplicate of a backup's only index would list it again during its delete, which is remote only for a backup from before an upgrade |

All three were rejected by reasoning, not built.

## Other places

A delete that gave `kept_packs_reason` in a full repository could not be repeated either. It keeps the marker.

## What remains

An unfinished backup of 0.2.0, in a repository that has accepted no write since the upgrade. Its manifest may be the only object that names it, and has to go
before its packs, because nothing else stops its `create` or hides it. Keeping it is unsafe: the freed space would let a running `create` of 0.2.0 finish without its packs. The delete of any other backup frees them.
`CommitProtocolTest.repeatFreesThePacksOfAnUnfinishedBackupWithoutAnIdMarker` is expected to fail.

A second reader tried to refute that, by reasoning:

| Idea | Why not |
|---|---|
| Keep `started/ID`, and remove the indexes first | A `create` of 0.2.0 checks only that manifest, and only if it is resumable. Its finished manifest is ignored only if `started/ID` and an index are both absent |
| Keep one of several indexes in place of the marker | A backup that the quota stopped may have none. And a repeat cannot tell the kept index from the only one of a running `create` |
| Free unused packs for an unknown id, but only if the repository is full | A move of a repository that stalls at the quota has packs without manifests, and is just when an operator deletes a backup there |

Once `started/ID` is gone, the objects are those of such an incomplete copy. So any rule that frees the one frees the other.

## Wrong guess

`hasBackup` read `started/ID` twice, and took an error in the second read for "present". That was harmless until a finished manifest could outlast its delete. The fault test then got "finished during its delete"
for a read error. It now reads it once.

## Cost

One small object for each backup, and a few requests in `create` and `delete`. Earlier builds ignore the markers, and their deletes leave them behind.

## Tests

In `CommitProtocolTest`: `repeatCompletesADeleteWithoutWritesAfterAFaultAtEachOperation`, `repeatOfAnInterruptedDeleteFreesAFullRepository`, `repeatFreesThePacksThatADeleteWithoutWritesHasKept` and
`createWritesTheIdMarkersOfBackupsOfEarlierReleases`, and `repeatCompletesADeleteWithoutWritesOfADamagedBackupAfterACrashAtEachOperation`. `deleteOfAnUnknownIdKeepsThePacksOfAnIncompleteCopy` guards against the first rejected option.
