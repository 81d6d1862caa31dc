# deletes_beside_large_rows_never_free_space

**Found by** an independent model testing full disks.

**How it showed.** On a full disk with rows of 500 KB, two commits deleted every second row by its prefix, and then both groups were deleted. No space returned, and writes stayed refused.

**Cause.** A leaf's key range extends to the next leaf's first key, so the prefix of row N starts in the leaf of row N-1. `TreeUpdate` rewrote every leaf that a change or a range touched, and so copied one surviving
large row for each delete. `SpaceBudget` expects pages of 8 KiB. The checkpoint could never fit, and blocked all later deletes.

**Fix.** A leaf above 12 KiB has one row. If no range and no change has that row's key, the new tree shares the leaf, and new rows go into leaves before and after it. That also covers the chunks of a streamed value,
a delete of an absent key, a delete that a replay repeats, and an insert beside a large row.

**Rejected.** Taking the key from the parent, which saves reading the leaf. A root leaf has no parent, and many groups with one large row each have the same problem. The read happened before too.

**Not fixed.** With keys of 4 KiB a scattered delete rewrites several inner pages, which the estimate omits. By reading, that lowers the threshold of `one_batch_of_deletes_exceeds_free_space`
(see `deletes_on_full_disk_never_free_space.md`). It was not run.

**Cost.** None expected; such checkpoints write less.

**Test.** `LargeRowsFullDiskTest`: ranges and absent keys, in one group and in many.
