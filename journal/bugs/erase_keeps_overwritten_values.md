# erase_keeps_overwritten_values

**Found by** an independent model testing erasure.

**How it showed.** `node erase-deleted` succeeded, and about 170 of 1,000 overwritten values were in files that it had written itself. A client had deleted ranges meanwhile.

**Cause.** Erasure rewrites the old files, and assumes that a row leaves one only in a complete fold. A partial fold kept the overwrite in a delta, and then merged the unchanged leaf
into the small rest of its neighbor. That copied the hidden value to a new file, which the erasure does not visit.

**Fix.** A leaf that is about to be merged takes its changes. It is rewritten anyway, so this is free.

**Rejected.** Making every fold complete during an erasure, as the report suggested. A checkpoint that is written on request, or repeated after a full disk, has no cleaning plan and does not know of the erasure.

**Other places.** Folds that puts cause take the same path. A lead from reading was right too: merging small files moves a leaf with no fold, and its new file is young again, so a hidden row could outlive the seven days.
A group's deletion is a range delete and hides nothing, but its entries in a shard log are hidden by tombstones. A shard log with tombstones is now folded completely whenever cleaning moves one of its pages.
Single deleted rows and old values have no such deadline.

**Cost.** Cleaning folds a shard log that has tombstones.

**Tests.** `HiddenRowsTest.erasesOverwrittenValueWhoseLeafFollowsADeletedRange` and `erasesDeletedLogEntryByAgeAlthoughSmallSegmentsAreMerged`.

**The seven days on real processes.** Three nodes ran under libfaketime, with steps of two hours, and every file was searched for a deleted group's values each day. The daily pass over the WAL
followed the monotonic clock, and now follows the wall clock like the age of a file.

| Values were in | Gone on day |
|---|---|
| The WAL, shard logs and RocksDB, after an outage | 1 |
| A mostly live page file, while small files were merged | 4 |
| The same on an idle node | 5 |

**What 0.2.0 left.** Four clusters were damaged by 0.2.0, erased by it in vain, and upgraded. They then had no old value of a finished backup, no partial snapshot, no result of a deleted group in a backup, and no dead letter
from a group itself.
