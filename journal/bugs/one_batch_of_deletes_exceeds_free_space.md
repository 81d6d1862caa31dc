# one_batch_of_deletes_exceeds_free_space

**Found by** the author of the fix for [deletes_on_full_disk_never_free_space](deletes_on_full_disk_never_free_space.md), as the case that it left open.

**How it showed.** On a full disk, one batch of scattered deletes touched more leaves than the free space could hold. Its checkpoint never fitted, and it blocked all later ones.

**Cause.** A checkpoint held whole batches, and frees nothing before it ends. Freezing memtables early cannot help if one batch is too large.

**Fix.** A memtable that does not fit is written in **slices** (`RowSlicer`), with cleaning between them. A slice has only writes to the rows of groups: tombstones, range deletes and puts, since
scattered puts rewrite as many leaves. A last checkpoint has the headers, the shard logs and the other tables. A slice that finds no space is repeated at a quarter of its size, which also covers
what the estimate omits: older deltas, and the inner pages of long keys.

**Why that is safe.** The first fix rejected this, because the store would hold no exact prefix, and concluded that the format must change. That was too cautious.
- Every write to a group's rows comes from a WAL record (`Replica.Effector`), and rows may already be ahead of their header. A replay repeats the records after the header, and ends in the same rows.
- A slice keeps the redo sequence, so all of its batches are replayed. It stores the memtable's applied sequence, so a WAL that has lost one of them is found to be damaged.
- Three kinds of rows are not sliced. A shard log must match the headers. A dropped shard's new rows must follow its deletion. The migration from 0.1.0 has no WAL, and resumes at its last stored row.

**Rejected.** Deltas of several pages. They change the format, and need an index of the groups that still have to be folded.

**Cost.** With little space, a memtable takes one checkpoint for about 1,000 row writes. After a crash the slices start again at the first key. The format is unchanged.

**The limit that remained**, [since removed](erasure_fills_disk.md). Cleaning skips a file with under 1% garbage, because moving its leaves can rewrite as many bytes of inner pages. Deletes that leave less than that in every file of
a store of over a hundred times the reserve therefore use up the reserve.

**Tests.** `FullDiskTest`: one write of point deletes, one of range deletes, and a crash between slices. `GroupStoreCrashTest` replays after such a crash, and asserts that it had some.
