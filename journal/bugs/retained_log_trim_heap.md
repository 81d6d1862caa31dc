# retained_log_trim_heap

**Found by** an independent model testing load.

**Symptom.** A group retained 1.8 million small entries while a full site was down. A promotion or a rebuild then moved its stable position
over all of them, and a majority exited with `OutOfMemoryError`, again after each restart. A rebuilding node exited in the same way while it stored the log.

**Cause.** A write-back made one `Delete` for each position, with the group id in its key, in one batch. The redo window counted WAL bytes, and an entry of
130 bytes takes about 800 on the heap with its store write. A restart replayed the same window and repeated the write-back.

**Fix.**
- A trim of over 32 entries deletes each run of `StoredEntries` as one range, so a write-back has at most one delete for each run.
- `BatchWriter` charges each entry 640 bytes plus its group id: in the backlog, in the size of a batch, and in a second limit on the redo window.
- A WAL of 0.2.0 still has the long window. `Recovery` therefore stores committed entries with their header during the replay, about every 32,000 at the smallest heap.

**Options.** Paged point deletes need the unfinished range in the header and in the work index, and still cost millions of tombstones.
Charging the overhead against `maxRedoBytes` would have shortened the window on large heaps for no reason.

The first plan was a plain range delete, and was wrong. A shard log's key is sequence, group id, position, with no id length, and an id may contain U+0000. The keys of
`"a\0"` lie among those of `"a"`, so a trim of one could delete the other's entries. Only an id that ends in U+0000 or has three in a row can do that below position 2^40, and such
a group now stores its entries in the `entries` table, whose keys have the length. `trim_deletes_entries_of_other_group.md` covers the entries that 0.2.0 stored for such a group.

**Other places.** The jump at a witness that was down uses the same write-back. A write-back no longer copies a large entry to encode it.

**Result.** `--node-memory 1024`, 1.8 million entries, an id of 199 bytes: 0.2.0 left the rebuilding node dead. This build started on those disks and was fully replicated after 18 s, with at most 67 MiB live.
The same rebuild at `--node-memory 768` took 29 s, with 97 MiB live.

**Cost.** A range delete folds the shard log's deltas at the next checkpoint. With small entries, the window of the smallest heap holds about 50,000 instead of 300,000.

**Tests.** `StoredEntriesTest.trimOfALongLogTakesOneWriteForEachRun` and `trimKeepsTheEntriesOfAGroupWithALongerId`; `RecoveryTest.storesALongRetainedLogDuringTheReplay`.
