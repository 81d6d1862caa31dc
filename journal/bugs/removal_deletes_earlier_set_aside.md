# A removed node deleted the data that it had set aside earlier

**Found by** a review of [the fix that deletes a removed node's rows](removed_node_keeps_its_rows.md), and shown by a unit test.

**How it showed.** A node sets its data aside after `force-start`, `recover` or a snapshot, and is rebuilt. Decommissioning it later deleted `set-aside/`, which may hold the only copy of the commits that were given up.

**Cause.** `Runs.isDataRedundant` judges the data in use, but `deleteData` deleted both directories.

**Fix.** `set-aside/` stays, and the log line says so.

**Other places.** Setting data aside replaced the earlier `set-aside/`. This fix left that, to bound the disk use, which was [a mistake](removal_overwrites_earlier_set_aside.md).

**Cost.** The operator must delete `set-aside/` on a removed node, as on any other.

**Test.** `DataDirectoryTest.deletesOnlyTheDataInUseAndCompletesAnInterruptedDeletion`, which failed before the fix.
