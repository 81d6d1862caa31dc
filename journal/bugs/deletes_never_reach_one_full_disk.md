# Deletes never reached the only full disk

Found by an independent model testing full disks. With one of three disks full, that node applied none of 20 deletions, and could never be freed.

## Cause

A full voter took an entry only if the others were too few without it, and every fetch that could follow was off on a full disk.

## Fix

- A full voter accepts entries that store no user data (`DeleteOnlyEntries`). It judges them by their effects, so that includes procedures and placement changes.
- The background repair runs on a full disk, also while the log stream waits. `Learner.limitToDeletes` cuts each reply before its first entry with user data, unless
  the group's deletion comes after that entry. A reply that skips to the stable position drops the rows, which is how a demotion arrives.
- A delete beyond a gap starts such a fetch itself, so it does not wait behind the groups that are only behind on puts.

| Rejected | Reason |
|---|---|
| Fetch the gap before every delete | A workload with puts and deletes would send all its puts to the full disk, and use up the reserve |
| Drop the rows on hearing of a deletion | They may be one of the majority of copies that let the others drop their entries, and hold transaction ids and the outbox |

## Costs and limits

- A deleted group's missed log passes through the reserve before the deletion frees it. That was [a bug](full_disk_fetches_puts_into_reserve.md) if it did not fit.
- While its disk is full, a node asks again for up to 64 KiB of each group that it is behind on, at the pacer's lowest rate.
- Row deletes that follow missed puts of the same group still wait. Deleting or moving that group, or adding a node, frees the disk. Comparing the bytes that a reply frees with
  those that it stores would cover short gaps; it was built [later](row_deletes_wait_behind_missed_puts.md).

Tests: `FullDiskScenarioTest.deletionReachesTheOnlyFullDisk`, `fullDiskTakesNoPutsAfterADeletion`, `demotionDropsTheRowsOnAFullDisk`.
