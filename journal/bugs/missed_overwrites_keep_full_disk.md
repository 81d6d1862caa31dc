# missed_overwrites_keep_full_disk

**Found by** reading the fix of [row_deletes_wait_behind_missed_puts](row_deletes_wait_behind_missed_puts.md), and then reproduced on real processes.

**How it showed.** A full disk missed overwrites of six of a group's ten rows. The delete of the other four never reached it, although the group had shrunk and the puts fitted in the spare space.

**Cause.** `RowBytesEstimate` counted the first put of each key as growth, even if it replaced a stored row.

**Fix.** A put subtracts the stored row, unless a delete has already done so. A later delete first undoes the put, so the stored row counts once. The peak, which must fit in the spare space, still includes overwritten rows,
because they occupy the disk until they are cleaned. Past the limit on remembered keys, an overwrite never counts as a decrease.

**Rejected.** Treating a put as a delete and an insert uses up the limit on deleted ranges, after which range deletes no longer count.

**Cost.** One uncached point read on a worker for each key that the scanned puts write, only on a full disk. Not measured.

**Test.** `FullDiskScenarioTest.missedOverwriteCountsAsItsChangeOfSize`. Its two shrinking cases failed before the fix. The third checks that a row that is overwritten and deleted counts once.
