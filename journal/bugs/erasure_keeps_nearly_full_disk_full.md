# erasure_keeps_nearly_full_disk_full

**Found by** an independent model testing the fix for [erasure_fills_disk](erasure_fills_disk.md), which caused it.

**How it showed.** Another program left 60 MiB of a reserve of 300 MiB. Half of the rows were deleted, and puts were still refused 200 s later. The release before that fix needed 15 s.

**Cause.** Before each checkpoint or slice, the store cleaned until the protected space was free or a round gained nothing. No cleaning could restore what the other program had taken,
so each slice of 1,024 deletes waited for rounds that moved 50 MiB to free one. A trace showed about 300 MiB of writes for 2,300 deletes. The deletes that would have freed the space waited behind that.
The sweep was not involved.

**Fix.** `SpaceBudget.needsCleaningBefore`: once at most 80 MiB of garbage are left, which is also where the plans stop, a checkpoint waits for cleaning only if a later cleaning would not fit otherwise.
The script accepts puts after 20 to 30 s on an overloaded machine.

| Rejected | Reason |
|---|---|
| Ignore the protected space while it is out of reach | The WAL and a compaction use it legitimately, and deletes would then take the rest from them |
| Keep the free space that each memtable found | The memtables are small then, so each would still wait for one cleaning |

**Cost.** A full disk may keep 80 MiB of garbage while it applies deletes. It is still slower than before the protected space existed, since it cleans as soon as there is more.

**Test.** `DiskSpaceTest.deletesBelowTheProtectedSpaceDoNotWaitForTheLastGarbage`.
