# A store with a tree for each group

**Problem.** The store and its workers were nearly half of a node's CPU: six RocksDB keys on each of three replicas for a commit,
and a seek through several sorted runs for a scan. A page behind 100,000 tombstones took 124 ms. Of a deleted 625 MiB, 568 stayed
on the disk. A prototype with a delta chain and a buffered tree for each group took 2.2 to 2.7 times less CPU, but had no recovery,
snapshots or range deletes, and kept its page table in memory. This entry supersedes [row-store.md](row-store.md),
[row-cache.md](row-cache.md) and [compaction.md](compaction.md).

**Result.** On `mail`, the store and the workers take 63% of the CPU that they did. The aim was 60%, and 47% in the store's own
benchmark beyond memory, where it takes 77%. Two data sets cost more than on RocksDB. It stays because it also lets the event loop
serve scans, returns space, erases, and runs in the simulator. [store-writes.md](store-writes.md) has the later work and figures.

## Recovery: options, by reasoning only

The protocol expects the store to hold an exact prefix of the batches. RocksDB flushes when it wants to, so headers could
become durable ahead of rows in other files.

| Option | Why not |
|---|---|
| Each group durable at its own position, as in the prototype | Replay must be idempotent by position, and no snapshot spans groups |
| Sync a log of rows before each RocksDB write | A second WAL: 66 more syncs a second, and every byte once more |
| Allow only manual RocksDB flushes | Error recovery and manual compaction flush too |
| **Keep all four tables in our own memtable; RocksDB gets one batch for each checkpoint** | Chosen |

The proof is then three ordered steps, in `Checkpointer`. A snapshot is a reference count and an offset in the memtable. Applying a
batch makes no native call.

- **No page table.** A reference is an address, and a group's references are one RocksDB key, so memory does not grow with the
  data. That costs a RocksDB put for each changed group in each checkpoint, and cleaning must rewrite a page's ancestors.
- **No range tombstones on the disk.** A range delete folds its group.
- **Old snapshots spill.** Pins last ten minutes, and each would hold a memtable. All but one such memtable move to a mapped file.
- **Readers pin a cache chunk.** Copying a 48 KiB delta for a get would cost more than the get, and optimistic reads would expose every decoder to torn data.
- **Erasure is by age.** Dead copies of a row can be in any file, and nothing records where. Rewriting every file after five days is
  1.4 MB/s for 600 GB, and also verifies every checksum.

## End to end

`kopra bench mail --groups 300000 --rate 90000 --warmup 25 --duration 40`, five sites on an otherwise idle 32-core machine, alternating
5104ccd with and without this store. Scans still ran on workers in both. The figures are CPU seconds of all nodes, with loading and verification.

| Threads | RocksDB | Group store |
|---|---|---|
| Apply | 88, 75, 78 | 39, 37, 40 |
| Flush, compaction, checkpoint | 66, 48, 50 | 54, 50, 54 |
| Workers, with procedures | 185, 162, 171 | 96, 98, 104 |
| **These together** | **339, 285, 299** | **189, 185, 198** |
| The whole machine, with the generator | 1,443, 1,293, 1,353 | 1,217, 1,210, 1,305 |
| Writes at the home in budget | 98.14, 99.80, 99.78% | 99.93, 99.91, 99.75% |
| Files of the central node, without the WAL | 975 MiB | 1,151 MiB |

Helper threads of a checkpoint end before the count, so only the whole machine's row includes them. No file was old enough to be cleaned.

## The store alone

The prototype's benchmark has the rows of `kopra-mail`, on a node that leads a third of the groups. Beyond memory it bypasses the page
cache. These are **single runs on a busy machine**, both stores at about the same time; d36893c took 150 µs for the first row in the prototype's runs.
Times are CPU for a commit and its reads on three replicas. The checksum of all read results was equal for both stores in every run.

| Data set | d36893c | Group store | KB written per commit | File bytes per row byte |
|---|---|---|---|---|
| 9,000 mailboxes, 7.8 GiB, 256 MiB of memory | 190 µs | 146 | 0.7; 1.4 | 0.64; 0.74 |
| 150,000 small mailboxes, in memory; two seeds | 141, 130 | 76 (the first version), 92 | 0.7; 1.5 | 0.70; 0.85 |
| One group of 2.4 GiB, 64 MiB | 108 | **130** | 0.3; 1.3 | 0.63; 0.81 |
| Deletes equal to deliveries, uniform over all messages, 24 MiB | 250 | **374** | 1.2; 5.5 | 0.84; 0.82 |
| `RowStoreBenchmark mail 1000000 3000000 300 1800 1` | 128 | 100, 106 | 0.8; 0.9 | |

| One read, in the first data set | d36893c | Group store |
|---|---|---|
| Cached get | 0.23 µs | 0.34 |
| Cached scan of 35 small rows | 3.8 | **14** |
| Cached scan of twenty 1 KB rows | 146 | 9.6 |
| File reads of a cold get; scan; scan of 1 KB rows | 4.7; 10; 27 | 5.0; 5.2; 6.4 |

The prototype promised too much. It had no index to update, carried the header inside its delta, and gave nearly all memory to its
cache. Here a file read costs about 40 µs of CPU, and a B-tree must read what it rewrites. With uniform deletes that is 1.5 reads for a commit,
cleaning included. That set took 300 µs in a shorter run with the kernel's read-ahead, and 169 with 256 MiB.

## Tuning, in order

3,000 mailboxes with 85 MiB. Counts are exact; times were too noisy to compare. The last three runs were half as long.

| Change | File reads per commit: follower, node | Bytes written |
|---|---|---|
| d36893c | 0.06, 0.27 | 985 |
| First version: a fold at 32 KiB rewrites every touched leaf | 0.36, 0.80 | 2,282 |
| Fold at 48 KiB; changes under 2 KiB for a leaf stay in a delta; full leaves are not cached | 0.25, 0.62 | 1,796 |
| The cache gets two thirds of the memory, not 40% | 0.23, 0.41 | 2,023 |
| **Small cache entries survive more turns** | 0.14, 0.21 | 1,516 |
| The same with pages of 4 KiB | 0.14, 0.20 | 1,271 |
| The same with pages of 16 KiB | 0.09, 0.20 | 1,796 |

The first version was slower than RocksDB beyond memory. With a million groups, evicted roots were 21% of its samples; the credits took that to 6%.
Three changes follow profiles and were not measured alone: the link from a group to its header, the prefetch of cache slots, and comparing keys
by 4-byte words. Comparing only with the second layer of a merge did not make the cached scan measurably faster.

Not tried: a cheaper order for headers, whose skip list is 9% of the store; copying runs of unchanged children of an inner page;
reading a victim sequentially; a fold size that grows with the group; moving whole pages in a rebuild. Restart time and `mail`
beyond memory on a cluster were not measured.

## On running nodes

| Trial | Result |
|---|---|
| Migration of 588 MiB that a killed d36893c left | The cluster started in 12 s; the first 90 of each group's 100 rows were checked |
| Delete every group of 643 MiB | 1 MiB after 60 s |
| A 50-row page after 100,000 single deletes, 600 times | The median was 1.3 ms, against 1.4 before. The first took 54 ms, and 18 took over 10 ms, until their checkpoint |
| `node erase-deleted` on five sites | A marker was in 35 files before, and in none after |
| A 1.5 GB file system filled by writes | `DISK_FULL`; after deletes, 1.1 GB was free again within 15 s |
| Nine kills in five minutes of `mail`, with 700 MiB nodes, so that checkpoints are frequent | 1.2 million reads verified, no violation |

1,000 seeds of `GroupStoreCrashTest` passed.

## A full disk kept RocksDB stopped

An audit filled a disk for 20 s under load. Minutes after the space was back, the node still repeated one checkpoint. The first trial with a foreign file
had missed it, because its checkpoint failed before it reached RocksDB. After a flush finds no space, RocksDB recovers by itself, but the
store kept requesting flushes meanwhile. Of 16 indexes on a small file system, none recovered within 15 s. With an empty write as a probe before each
flush, all did within 5 s. If the error ever outlasts the free space by a minute, the node stops, because Java has no `Resume`.
