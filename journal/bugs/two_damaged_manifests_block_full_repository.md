# two_damaged_manifests_block_full_repository

**Found by** an independent model testing 4243d005, a part of the fix of [interrupted_delete_on_full_repository_not_repeatable](interrupted_delete_on_full_repository_not_repeatable.md), which caused it. No release had it.

**How it showed.** A full repository had two backups of 0.2.0 with damaged manifests. Each delete succeeded, but both backups stayed listed, and no delete freed a pack.

**Cause.** The delete kept the damaged manifest until its packs were gone, and only that delete ignored it. So each manifest stopped the other's delete.

**Fix.** `Repository` already ignored an intact finished manifest that has lost its started manifest and an index. Every manifest names at least one index, so it now also ignores a damaged or unreadable one
whose backup has no started manifest and no index at all. The delete leaves exactly that state, and `BackupDeleter` needs no special case. It also covers a manifest that gives an I/O error, whose delete failed.

**Rejected.** Removing the manifest when the packs are kept makes the repeat give `NOT_FOUND`. Ignoring such manifests only in deletes leaves a deleted backup in the list.

**Cost.** One listing of the indexes for each check of such a manifest.

**Tests.** `CommitProtocolTest.deletesWithoutWritesRemoveTwoDamagedBackupsWithoutIdMarkers` and `deleteWithoutWritesRemovesAnUnreadableBackupWithoutAnIdMarker` failed before the fix. The finder's script passes on real processes.
