# partial_copy_never_freed_on_full_disk

**Found by** an independent model testing the first attempt at [row_deletes_wait_behind_missed_puts](row_deletes_wait_behind_missed_puts.md). A placement that adds a site with too little space is enough.

**How it showed.** The copy of a group of 620 MB filled a file system of 700 MiB. Deleting all but ten rows freed nothing there.

**Cause.** `SnapshotReceiver` applies entries to the copied rows only with the next chunk, which a full disk never requests. After a restart it did not know of the rows at all.

**Fix.** On a full disk, the background repair drops a partial copy if the group has changed since the last chunk, or if no transfer owns the rows. Nothing counts on them: the replica reports no rows.

| Rejected | Reason |
|---|---|
| Drop it as soon as the disk is full | An unchanged group would be copied again forever |
| Drop it only at a delete | The node may have missed the delete, or a put before it |
| Apply the buffered deletes | The same |

**Cost.** A group that is written and does not fit is copied again and again, and the disk alternates between full and not. The pause is 16 lease durations, or the copy's own duration if that is longer.

**Test.** `PartialRowsScenarioTest.deletionFreesThePartialRowsOnAFullDisk`, also with a missed put and a restart. On real processes the disk had space 30 s after the delete.
