# restore_omits_newer_global_index

**Found by** an independent model that tried [the rebuild of global indexes](global_index_misses_rows_after_restore.md#the-second-attempt).

**How it showed.** After a restore from before an index was added, queries omitted the restored rows. The command named no unbuilt index, and the manual no longer asked for the build job.

**Cause.** The command knew only the indexes of the restored schema.

**Fix, in part.** It also reads the schema that it replaces, and names each index that the restored one lacks. A deleted group has no schema, and neither has a resumed run seen the earlier one, so the manual asks for the job again in this case.

**Cost.** One more read for each group.

The command now [builds such an index](global_index_misses_rows_after_restore.md#the-third-attempt).

**Test.** `RestoredIndexesTest.restoreBuildsAnIndexThatItsBackupPredates`.
