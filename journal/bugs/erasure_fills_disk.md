# erasure_fills_disk

Also `catch_up_passes_disk_reserve`, `steady_deletes_starve_cleaning` and `sparse_deletes_use_up_disk_reserve`.

**Found by** independent models testing the store and full disks. The last was found by reasoning.

| How it showed | Cause |
|---|---|
| `erase-deleted` filled a disk that was 57% used, and puts were refused | The sweep made garbage faster than cleaning removed it, and counted the reserve as free |
| A catch-up took a full disk from 600 MiB of free space to 39 | Its deletes rewrote shard logs into the space that the monitor had set aside for the index's compaction. Cleaning had 16 MiB for each checkpoint |
| On a full disk, two deletes a second kept cleaning from freeing anything | The list of victims ended before the first file above the budget, and each checkpoint left a tiny file that sorted first |
| Scattered deletes in a store of over 100 times the reserve freed nothing | Cleaning ignored files with under 1% of garbage, and totals under 2% |
| With one idle read-only transaction, cleaning took the free space from 360 to 98 MiB | It counted victims as freed that the pin kept |

**The common cause.** The monitor decided when the disk counts as full, and `SpaceBudget` saw only the raw free space. All targets of cleaning were fractions of the store.

**Fix.** `DiskReserve` passes the monitor's two limits to `SpaceBudget`, which every writer of page files asks.

- The sweep and conversions use the space above the reserve. Memtables and their spill files leave the index's share, half of the reserve and one cleaning. Only cleaning uses the rest.
- Near the reserve, cleaning has a target in bytes: the shortfall. It takes files of any age and any share of garbage, and plans again at once while it gains.
- The list of victims ends after the one that reaches the budget. On a full disk the budget follows what the last checkpoint wrote.
- An unpaced step of the sweep is a sixteenth as large while cleaning is due. With a shortfall it waits, for at most 64 plans.
- Once a pin keeps more than 80 MiB of dead files, a disk that is short of space cleans none of that pin's files, and the sweep waits.

| Failed or rejected | Reason |
|---|---|
| Only slow the sweep while cleaning is due | Tried. The test's peak stayed at 148% of the rows: cleaning moved unswept values to young files, whose garbage did not count for two minutes. An unpaced pass now ignores age |
| Checkpoints leave an eighth of the reserve, like missed writes | Tried. The catch-up's script still fell to 125 MiB, when cleaning and a compaction peaked together |
| A checkpoint may exceed the spare space by the size of its victims, as before | Tried. The script fell to 100 MiB. Capped at one cleaning, it stayed above 230 |
| No step at all while cleaning is due | Under heavy overwrites cleaning is always due, so nothing would be erased |
| Clean no file that any older snapshot can read | Overlapping short transactions would stop cleaning for good |
| Apply the trigger's factor of 1.1 to the target in bytes | With 100 GB of garbage it would start 10 GB too late |

**Cost.** Near the reserve the node writes more: cleaning a file with little garbage moves up to 64 MiB to free a few. `erase-deleted` is slower wherever cleaning limits it.
A full disk takes scattered deletes in smaller checkpoints. No format changes.

**Not covered.** A replay may use the index's share. Cleaning replaces inner pages too, so it may not converge on a store whose groups' leaves are spread evenly over all files; it then moves one file a second
while space is short. A full voter still logs a mark for each missed group, and takes delete-only entries, without a limit of their own.

**Tests.** `DiskSpaceTest`. All but its test of `fsync` fail on 0.6.0.

## The index's growth during a catch-up

**Found by** a model that reran the catch-up's script on a busy machine. In six runs the lowest free space was 128 to 261 MiB of a reserve of 400, and the script allows 130. The index doubled during the lowest two.

**Cause.** The account keeps the index's live size free, as if that size were constant. A list of its files by table, taken each second, showed two ways past that.

| What took the space | Fix |
|---|---|
| Compacted files. Idle iterators pin them, and were closed only between two calls of the checkpoint thread, which last many seconds on a full disk. The metadata table was on the disk three times, 240 MiB for 84, and the monitor took the old files for a compaction's progress | The maintenance thread closes idle iterators every 250 ms |
| Replaced values. Universal compaction lets a table grow to three times its size: the headers took 89 MiB for 35. Each such byte also needs one for the compaction, after page files have taken the spare space | With a quarter of the reserve used, each checkpoint compacts one table at a time until the files above the last level are within an eighth of the reserve |

Six runs with both fixes left 214, 225, 249, 251, 307 and 412 MiB, and one with twice the groups left 497. Checkpoints and cleaning may go down to half of the reserve by design. The machine was less busy in the later runs, and two more runs without the fixes left 230 and 241.

| Rejected, by reasoning | Reason |
|---|---|
| Keep the index's recent peak size free | It does not cover the first growth. In the run that left 131 MiB, the page files had little garbage to give back |
| Keep three times the index's size free | On a full disk with a large index, every checkpoint would be of the smallest size |

**Cost.** Within the reserve, checkpoints wait for these compactions, and so do applies once both memtables are full. With an index of several GB that may take tens of seconds; it was not measured.
Versions that a pinned position reads survive the compaction, and no limit counts them.

**Tests.** `LocalStoreTest.checkpointsKeepTheIndexWithinItsGrowthLimit` and `DiskStorageTest.deletesCompactedIndexFilesWhileTheCheckpointThreadIsBusy`. Each fails without its fix.

## Two more limits of the store, found by reading

| Limit | Fix | Test |
|---|---|---|
| A step of the sweep was bounded only in page bytes, so groups of one small row could put 4 million keys on the heap | At most 65,536 groups in a step | `DiskSpaceTest.stepOfTheSweepHasABoundedNumberOfGroups` |
| A read that had to open its page file stopped the node if no descriptor was free | It first closes other page files | `SegmentTest.readClosesAnotherSegmentIfNoDescriptorIsFree` |
