# trim_deletes_entries_of_other_group

**Found by** reading the fix in `retained_log_trim_heap.md`. No release has the bug, and it was not run on real processes.

**How it would show.** 0.2.0 has stored retained entries of the groups `X` and `X\0` in one shard and one WAL batch. After the upgrade, a trim of over 32 entries of either deletes entries of the other, and the node stops when it needs one.

**Cause.** A shard log's key is sequence, group id, position, without the id's length. Position q of `X\0` lies between positions q/256 and q/256 + 1 of `X`. The earlier fix kept new entries of such ids out of the shard log,
and left those of 0.2.0. It also overlooked that the trim of the longer id deletes entries of the shorter.

**Fix.** Before the replay, `InterleavedRuns` scans the work index for such ids, and reads their runs from their headers. Every run with the same shard and sequence is deleted key by key, as 0.2.0 did.
This release adds no such run, so the set needs no update.

**Rejected.** Splitting the range: any gap between two positions may hold a foreign key. Moving the entries to the `entries` table: it needs store writes outside any WAL batch, before the replay. Point deletes for all runs of 0.2.0:
a node that it left with millions of retained entries would exhaust its heap again.

**Cost.** A start reads the keys of all groups that are behind, have a tail or retain entries; not measured. The trim of an affected run takes heap in proportion to its length, as in 0.2.0.

**Test.** `InterleavedRunsTest`, in both directions.
