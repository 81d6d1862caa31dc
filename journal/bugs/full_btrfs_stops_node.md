# full_btrfs_stops_node

**Found by** an independent model testing full disks.

**How it showed.** Another program filled a btrfs volume. The node's next WAL write failed with `ENOSPC`, and the node halted.

**Cause.** WAL segments are filled with zeros in advance, so only a write that extended a file could count as a full disk. A copy-on-write file system allocates for each overwrite.

**Fix.** Any write that finds no space is a `DiskFullException`, and the pipeline repeats it. The failed frame's blocks are undefined, so the log first overwrites its header with an empty frame and syncs that, as a recovery does with a torn frame.
The ballast file now has random bytes, since zeros reserve nothing on a compressing file system.

**Rejected.**
- Writing the frame again without the empty one. The repeated frame can be larger, or find its segment expired, and go to another segment. If the failed one was complete after all, two frames would have one number, and recovery would report damage.
- `FS_NOCOW_FL`. It does not help after a snapshot, or on ZFS.

**Not covered** at the time: [`ENOSPC` from `fsync`](fsync_without_space_stops_node.md).

**Cost.** One more sync after each episode. On such a file system, deletes wait too while no space at all is free.

**Test.** `WriteAheadLogTest.repeatsAFrameWhoseOverwriteFoundNoSpace`.
