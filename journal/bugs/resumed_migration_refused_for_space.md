# resumed_migration_refused_for_space

**Found by** an independent model testing upgrades. A regression of the fix in `migration_needs_more_space_than_checked.md`.

**How it showed.** A node was killed while it migrated one group of 580 MiB from 0.1.0. With 240 MiB left to copy and 520 MiB free, each start asked for 633 MiB and exited. 0.1.0 refused the directory too.

**Cause.** A resumed migration measured from the first row of the last group that it had begun, so the stored part of that group counted twice. The files of the interrupted checkpoint counted as used space too.

**Fix.** The copy is in key order and a checkpoint holds a prefix of it, also after 0.2.0 has repeated a group. The measurement and the copy now both start at the last stored row. Orphaned page files are deleted before the free space is read.

**Rejected.** Subtracting the group's stored size. The copy would still replace those pages, whose files are freed only later.

**Other places.** The first check runs before any page file exists.

**Cost.** None.

**Test.** `LocalStoreTest.resumesMigrationInsideAGroupWithTheSpaceOfTheRemainingRows`, with an orphaned file.
