# erasure_is_slow_on_full_disk

**Found by** reasoning about [erasure_fills_disk](erasure_fills_disk.md), and then reproduced on the store with files of 128 KiB.

**How it showed.** On a full disk with 12 files of free space, and values of 4,000 groups in every file, the erasure of 255 files wrote 3.2 times the store. That of 1,013 files had written 10 times the store, and had not ended.

**Cause.** While space is short, the sweep takes one small step in 64 checkpoints. Each step leaves garbage in many files. Cleaning then chose the cheapest files, which were the same few files of tree pages again and again.

**Fix.** Cleaning copies no hidden row, so it erases a file too. While a requested or overdue pass waits for space, every second checkpoint cleans one file that the pass must empty.
It does so only if the moved pages fit in the spare space, and, on a disk that is not full, above the reserve. The two stores now take 2.0 and 2.4 times their size.

It does copy tombstones, so a requested pass folds them first: see [erasure_keeps_indexed_values](erasure_keeps_indexed_values.md).

**Cost.** Such a pass does not gather each group's values, as the sweep does.

**Not covered.** With three files of free space, the erasure of such a store failed for lack of space, and says so. That was not run again. The fix was not run on real processes: the slowdown needs a store of tens of gigabytes.

**Test.** `DiskSpaceTest.erasureOnAFullDiskWritesAFewTimesTheStore`, for a requested and an overdue pass.
