# migration_needs_more_space_than_checked

**Found by** an independent model testing upgrades.

**How it showed.** Nine million index rows took 30 MiB under 0.1.0 and 87 MiB as pages. With 1.4 times the store free, the migration passed its check, raised `FORMAT`, and filled the disk at each start. 0.1.0 then refused the directory.

**Cause.** The check was a guess, 1.25 times the old files. Those have prefix compression under LZ4, and pages do not.

**Fix.** Before `FORMAT` changes, the node opens RocksDB read-only and builds every group's tree with the real page writer, into files that only count bytes (`StoredSizeCounter`). It adds the roots, and a tenth for what
the boundaries of checkpoints cost. A migration that continues measures the groups that are left, so a node that 0.2.0 left with a full disk now names the amount.

The copy only appends, so it is exempt from the rule that makes checkpoints small when space is short. That rule would have written one for each thousand rows.

**Rejected.** The tables' raw sizes as an upper bound: several times too high for such rows, and they omit blob files. A sample: groups differ too much.

**Not counted.** The disk reserve and the replay of the WAL. The old rows' files are deleted before either matters.

**Cost.** The migration reads and compresses all rows once more.

**Test.** `LocalStoreTest.checksSpaceOfMigrationByTheNewSizeOfTheRows` is refused with 1.5 times the old size, and fits in the amount that the refusal names. `raisesFormatOnlyIfTheMigrationHasSpace` imitated a large store with a
sparse file, which no longer counts; it now sets the free space.
