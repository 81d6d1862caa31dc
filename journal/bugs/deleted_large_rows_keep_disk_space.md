# deleted_large_rows_keep_disk_space

**Found by** an independent model testing disk space.

**How it showed.** After 150 rows of 1 MiB were deleted from a group with 2,000 small ones, the page files stayed at 158 MiB.

**Cause.** A tombstone weighed 96 bytes whatever it hid, and a small replacement less. They stayed in a delta, so the large leaves stayed live.

**Fix.** Before it adds a delta, a checkpoint looks its keys up in the tree's inner pages. A row of 4 KiB or more usually has its own leaf, and one of over 12 KiB always, so the parent's entry has its key and its size.
A change to such a row causes a fold, and that fold never leaves it in a delta. This covers deletes and replacements, also on a full disk.

**Rejected.**
- The mean row size. References have no byte count of their subtree, and a mean hides a few large rows among many small ones.
- Looking only at cached pages. After a restart, or at a follower, the space would have stayed.
- A bit in each reference for "has a large leaf". It would save the lookups in groups of small rows, but changes the format, and existing trees lack it.

**What remains.** Smaller rows stay hidden until a third of the group's rows, or about 450, are deleted, or its deltas are full. Deltas that 0.2.0 wrote are applied by the group's next fold, within five days.

**Cost.** A checkpoint used to read nothing for most groups. For a group with more than one leaf it now reads the inner pages above the changed keys, usually one, from the cache or else from the disk, and caches them.
A busy row of 4 KiB or more is folded in each checkpoint. Neither was measured.

**Test.** `HiddenRowsTest.freesSpaceOfLargeRows`, for deletes and replacements, with a warm and a cold cache.
