# erasure_keeps_entries_of_restored_index

**Found by** an independent model testing the repairs of global indexes.

**How it showed.** After the restore of an index group, `erase-deleted` succeeded and kept 50 entries of rows that had been deleted since the backup.

**Cause.** `StaleIndexEntries` compared an entry with its row only if the row's group had been reset.

**Fix.** It also does so if the index group has been reset.

**Cost.** One read for each entry of such an index group, at each erasure.

**Test.** `RestoredIndexesTest.erasureDeletesTheEntriesThatTheRestoreOfAnIndexGroupHasReturned`.
