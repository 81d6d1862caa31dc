# replaced_values_keep_disk_space

**Found by** an independent model testing the store.

**How it showed.** 20 groups replaced 1,700 values of 4,000 bytes each with empty ones, and kept all 130 MiB. The manual allows 512 such values for each group.

**Cause.** Only tombstones and pointers counted towards the fold of a group's deltas. A small inline row weighed its own size, although it hid a value behind a pointer.

**Fix.** A group that has pointers folds when its deltas would pass 512 rows of any kind. The rows that a fold leaves in a delta are weighed in the same way, and a full disk folds such a group at once.
A reference has no row count, but the size of its key filter gives it up to 250 rows. A larger delta is read.

**Rejected.** Adding a tombstone's weight to every row, which would fold small rows up to three times as often. Looking up each written key, which reads a leaf for each write.

**Cost.** Groups with pointers whose rows are under 96 bytes fold earlier. Deltas that 0.6.0 has left are folded by the group's next write, or by the sweep within five days.

**Test.** `DiskSpaceTest.groupKeepsAtMost512ReplacedValues`.
