# late_mount_destroys_volume

**Found by** an independent model testing operators' mistakes.

**How it showed.** Three nodes started before their volumes were mounted, and waited as `empty`. The volumes were then mounted and the nodes restarted. While it
stopped, each node overwrote the volume's `CURRENT` and deleted its table files. Every copy was lost.

**Cause.** The node locked one directory, but reached its files by name. RocksDB's last flush and its search for obsolete files therefore ran in the volume.

**Fix.** `OpenDirectory` holds a descriptor, and gives out `/proc/self/fd/N` as the path. The data directory and each of `wal`, `store` and `pages` have one, because a
volume may be mounted on any of them, and `data/` may be put back with `mv`. So no write can reach a directory that the node did not open, whatever the timing.

On top of that, the node compares each name with its descriptor four times a second, between checkpoints, and halts if they differ. The service manager then starts it on
the right directory. `setDataAside` makes the same check first: RocksDB reports a deleted directory as missing files, and that verdict must not move the data
that has taken its place.

**Rejected.**
- The check alone. A mount between the check and a flush still loses the store.
- One descriptor, for the top directory. A replaced `data/` would have been damaged as before.
- `SecureDirectoryStream`. RocksDB takes only a path.

**Details.** `Files.getFileStore` resolves a path to its name, and would have measured the other volume, so free space now comes from `File.getUsableSpace`.
The JDK's and RocksDB's messages contain the descriptor's path; the log, a start's error and `REASON` show the name instead.

**Other places.** `FORMAT`, `LOCK`, `ballast`, the spill file, RocksDB's library, `procedures/` and `set-aside/` all go through a descriptor. The disk proof is outside the directory.

**Not covered.** Copying files over those of a running node, inside its directories. Nothing distinguishes that from damage.

**Cost.** Four descriptors, and 32 `stat` calls a second. Moving the directory of a running node now stops it at once, and not at its next new file.

**Test.** `DiskStorageTest.stopsAndLeavesDirectoryThatTakesItsNameUnchanged` replaces each of five directories and compares every byte after a close and an attempt to set aside.
`reportsMovedDirectory` covers the periodic check.
