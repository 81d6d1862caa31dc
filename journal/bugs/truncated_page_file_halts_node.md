# truncated_page_file_halts_node

**Found by** an independent model testing damaged files.

**How it showed.** A page file without its last byte passed the start, and halted the node at the first read of its last block, after every restart.

**Cause.** The start compared the file's size without its padding, but reads take whole blocks. The `EOFException` counted as a failed device, and not as damage.

**Fix.** The start expects the padded size. An end of file in any read of a page file, by a client or by cleaning, is damage.

**The same loop with `EIO`.** An unreadable sector halted the node at each read, and it never rebuilt itself. Treating `EIO` as damage was rejected: an outage of network storage gives
the same error, at a majority at once, and all of them would set intact data aside. So the first error still halts the node, after it has synced the file's name to `UNREADABLE`.
The next start reads that whole file. If that fails too, although the device has taken writes in between, the data is set aside. This covers page files, the WAL and RocksDB's files,
in a start and later.

**Checked on real processes.** strace failed every read of one kind of file with `EIO`: page files, table files, `MANIFEST`, `CURRENT`, `IDENTITY`, WAL segments and `log-id`.
Each time the first start ended, the second set the data aside, and the node rejoined with all rows.

A file that cannot be opened, and an unreadable `FORMAT`, still refuse each start with an error (by reading). The first has the same exception as a wrong permission or a lack of descriptors,
which must cost no data. Without the second, the node cannot know that the directory is its own to move.

**Cost.** One restart before a bad sector leads to a rebuild.

**Tests.** `GroupStoreTest.reportsSegmentThatHasLostOnlyPaddingAsDamaged`, and `DiskStorageTest.reportsReadErrorAsDamageOnlyIfItOutlastsARestart` for a lasting and a passing error.
