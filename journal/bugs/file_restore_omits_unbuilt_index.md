# file_restore_omits_unbuilt_index

**Found by** an independent model testing the repairs of global indexes.

**How it showed.** After `restore FILE --all` of one group in another cluster, a global index returned 0 of 10 rows, and `unbuilt_indexes` was empty.

**Cause.** That restore assumed that the backup has the index groups, as a cut does.

**Fix.** If the backup is not a cut, the command rebuilds the registered indexes of its groups, and names the others.

**Cost.** One listing of the cluster's groups.

**Test.** `RestoredIndexesTest.fileRestoreInAnotherClusterNamesTheIndexAndItsBuildRepairsIt`.
