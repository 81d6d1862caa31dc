# restore_keep_skips_new_groups_index

**Found by** an independent model testing the repairs of global indexes.

**How it showed.** After `restore --all --other-groups keep`, an index returned 400 of 800 rows. The command named it in `unbuilt_indexes`.

**Cause.** A kept group registers after the backup, so the restore removed its registration, which the rebuild requires.

**Fix.** The command reads the kept groups' registrations when deliveries have stopped, and writes them back before the rebuild.
A resumed run may have lost them, and then names the index as before.

**Cost.** One more listing and read of the kept groups, and memory for one row for each of them and each index.

**Test.** `RestoredIndexesTest.clusterRestoreRebuildsTheIndexOfAKeptGroup`. It replaces a test that expected the index in `unbuilt_indexes`.
