# index_error_outlasts_full_disk

**Found by** a test of the remedies for a full disk on three file systems of 700 MiB. Another file took all free space, rows were deleted, and the file was removed again.

**How it showed.** Two nodes freed their space. The third stayed at 49 MiB free for good, and its RocksDB log repeated "free space is less than required disk buffer".

**Cause.** A checkpoint had written 83 MB of pages when the flush of its index batch found no space. RocksDB resumes only when its largest write buffer's size is free. That was 64 MiB, the default of
a column family with one key, and more on a large node. The files that the checkpoint had replaced can be deleted only after that flush. Tests with `disk_reserve_mib` never give RocksDB an error.

**Fix.** Every write buffer is 4 MiB. The size did not matter otherwise: a batch goes to one memtable whatever its size, and is flushed at once. A checkpoint also leaves 8 MiB free, unless it belongs
to a migration, which states its own need.

**Rejected.** Opening with a small size and raising it afterwards. Each change writes an options file, which needs space during a start.

**Cost.** A flush may start with the probe that precedes the request, and not with the request. Not measured.

**Checked on a real file system.** The cluster's failure is a race, so its passing rerun proves little. An index alone on 50 MiB, whose flush had found no space, stayed stopped for the 15 s of the
trial before the fix, and resumed after it.

**The cluster's run** also covers a restart with no free byte, and the halt after RocksDB's error outlasts its cause by a minute. That halt remains as the last resort, since Java has no `Resume`.

**Tests.** `DiskStorageTest.hasNoWriteBufferAboveTheSpaceThatCheckpointsLeave` and `FullDiskTest.leavesSpaceForTheFlushOfTheIndex`. A mount needs root, so the real file system is in no test.
