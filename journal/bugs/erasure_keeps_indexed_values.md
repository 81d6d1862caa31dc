# erasure_keeps_indexed_values

**Found by** an independent model testing erasure and disk space.

**How it showed.** After a successful `erase-deleted`, the keys of deleted rows were still in page files, and with them the fields that a local index covers. It needed no fault.
The fix of [erasure_is_slow_on_full_disk](erasure_is_slow_on_full_disk.md) made it more frequent on a tight disk.

**Cause.** Every segment from after the start of an erasure counted as erased. But until a tombstone is folded, checkpoints copy its key: in a merged or moved delta,
as a separator of an inner page, as the placeholder of an empty leaf, and into summaries. The stored position of the sweep could be such a key too.

**Fix.** One rule: a segment counts as erased only if it was written once all earlier tombstones were folded. A fold pass folds every group that has a tombstone,
and a requested erasure marks the segments at the end of that pass. It stores the sweep's position without the row key. The periodic sweep shares its steps with one fold pass a day. No format changes.

**Cost.** A leaf with a tombstone is rewritten within about a day, not five, and once more in a requested erasure. Each fold pass scans the groups' roots, and reads the deltas that have pointers.

**Failed attempts.**
- Charging those reads to a step's space budget, with one step in 64 checkpoints on a full disk, would make the fold pass slow. Reads have their own limit, and a requested pass takes every second checkpoint while it fits.
- `DiskSpaceTest.erasureOnAFullDiskWritesAFewTimesTheStore` then still stalled: steps of the minimum size had used up the spare space, probably as padding. On a full disk, an urgent pass now prefers cleaning to such steps.
- Not built: a complete fold whenever cleaning moves a tombstone. One segment of deltas can cover every leaf of the store, so its cleaning would not fit on a full disk.

**Not covered.** The periodic fold pass has the sweep's pace, and starts again after a restart. So the 7 days remain a promise for deleted groups only.

**Test.** `DeletedKeyErasureTest`, of which 8 of 9 cases fail without the fix, and `DiskSpaceTest.erasureOfTombstonesInAllGroupsKeepsTheReserve`.
On real processes, no deleted field remains on a tight or a large disk, and the scenario of [erasure_fills_disk](erasure_fills_disk.md) refuses no commit.
