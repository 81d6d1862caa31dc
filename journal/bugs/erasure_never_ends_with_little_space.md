# erasure_never_ends_with_little_space

**Found by** reading the fix for [deletes_on_full_disk_never_free_space](deletes_on_full_disk_never_free_space.md), and confirmed by a test of the store.

**How it showed.** With little free space an erasure never completed and never failed. Its thread also runs the daily pass over the WAL, which therefore stopped too.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| A plan had up to two memtables of victims, whatever the free space. It failed, was repeated without victims, and was planned again. Expiry by age took the same path | The victims are limited by the free space |
| Each group with a page in a victim was folded. One file of deltas can so rewrite the whole store | `FoldBudget` ends the eager folds. The other pages only move, and the erasure then extends to the new files |
| Each cleaning for space extended the erasure to all files, including those that it had just written | Each segment has its own flag, which only the files of its moved pages inherit. Cleaning does not mix the two kinds |
| Without space for one file's live pages, nothing can be rewritten | After 20 failures in a row the erasure fails, and names `data/pages` |

**Wrong guess.** The fold budget and the flags seemed enough. The test still failed for a disk that did not count as full, where the plan itself was too large.

**Cost.** With little space, deltas may be moved several times. Cleaning takes at most a third of the spare space for each checkpoint, and at least one file.

**Test.** `FullDiskErasureTest`. Before the fix, the case of a disk that does not count as full and the case without space failed; the other passed.
