# The write side of the group store

**Problem.** In `mail` at 180,000 a second, applying took 8% of all CPU, checkpoints 10.4% and RocksDB 2.4%. The aim was 8% for all of them.
The store also took 63% of the old store's CPU, where 60% was the condition for keeping it, and 146 µs beyond memory against a target of 70
([group-store.md](group-store.md)). A dependent cache miss costs about 230 ns on these machines, and an overlapped one 40.

**Result.** Applying costs 40% of what it did, and folds beyond memory about two thirds. **A checkpoint of many small groups costs what it did, less an eighth
from larger memtables.** The rest of the node became cheaper meanwhile, so the store's share of a profile is still about 20%. The 70 µs are missed too.

## The memtable

Of the 8%, 3.3 were searches in skip lists: one for each row in its group's list, and one for the header in a list of all groups.

| Option | Verdict, by reasoning |
|---|---|
| A chain of each group's encoded effects, sorted at the checkpoint | Cheapest to write. But a busy mailbox has 27 commits in a memtable, reads are four times as many as writes, and each would walk and sort the chain |
| Copy the group's sorted keys with each commit | 900 bytes for each commit of a busy group |
| Tiered sorted runs for each group | A large group would copy each key 15 times |
| **Append the keys to a contiguous area, and copy only their 2-byte offsets** | Chosen: `RowArray`. About 260 bytes for that commit. A group with 192 rows or a range delete moves to the old skip list |

Values stay inside one copy of the effects. Headers are in the hash table, and the rare scan of them sorts one shard at a time.
Writes are applied in windows of 32, whose misses overlap. Ascending keys skip the list's search, for bulk loads.
Together: 5.0 µs to 2.0 in `RowStoreBenchmark mail 200000 2000000 300 1800 1`. The parts were not timed alone.

The spare block had a bug. The first retired block became the spare, and that was the smallest, so every memtable grew again through new, cleared memory.

## Checkpoints of small groups

**I expected prefetching to halve them. It gained nothing measurable:** 9.4 µs before, and 9.5 to 9.9 after. The misses only moved into the prefetch loops, and they had been a sixth of the cost.
The rest is flat. Of a node's 14.7%: LZ4 1.9, the cache 1.9, prefetching 1.7, RocksDB's batch 1.5, file writes 1.3, roots 1.0.

| Trial, with 300,000 groups | Checkpoint, flush and compaction, µs for each commit |
|---|---|
| A memtable of 64 MiB | 12.1 |
| 128 MiB | 10.3 |
| 256 MiB | 9.4. Not kept: it doubles the replay, and the WAL's limit would cut it short |
| 128 MiB and native LZ4, with acceleration 2 | 9.9. Not kept: the library is unpacked into a temporary directory, which a crash leaves behind |

A store of 1.2 GiB now has memtables of 118 MiB, not 67. With the cache smaller by as much, that gave 10.4 µs twice, against 11.7 and 11.9, and reads cost the same.
Merging the roots' sorted runs at 10 files instead of 4 took compaction from 1.1 µs to 0.7.

Not tried: one RocksDB key for a group's header and root, which would save about 2% of a node and needs scans of both; encoding RocksDB's batch in Java, 0.6%; direct writes, up to 1.3%.
A large gain needs fewer visits to groups, as from writing a memtable out whole and folding several at once. That is an LSM level, with its cost for reads.

**Pacing.** A checkpoint syncs and sleeps 10 ms after each 512 KiB, while it is on course to end before the next memtable is half full. It needs no clock.
It stops pausing when a thread, the WAL, or scans over tombstones wait for it. The disk then sees 35 MB/s for a second or two. The syncs cost 0.3% of a node.
Its effect on the tail was not measured alone.

## Folds and cleaning beyond memory

File reads for each commit, on a node. The counts are exact; times on the shared machine were not comparable. The first row's runs were longer.

| Change, cumulative | 3,000 mailboxes, 85 MiB | Uniform deletes, 24 MiB |
|---|---|---|
| Before | 0.40 | 1.47 |
| Read a victim ahead, 64 KiB at a time: a checkpoint visits groups in the order in which the victim has them | 0.27 | 0.72 |
| One leaf gets a sixth of the remaining room for retained changes. Before, the first leaves in key order took all of it | 0.25 | 0.63 |
| Retain more, and fold when one more delta of the same size would force it; variants near the chosen values | 0.23 to 0.24 | 0.58 to 0.62 |
| Not kept: pages of 4 KiB | 0.27 | 0.84 |

Runs of unchanged children of an inner page are copied at once. Leaving the deltas and inner pages of large groups uncompressed wrote 19% more and saved no measurable time, so it was not kept.
Cleaning moves a one-leaf group without compressing it again: 13.9 µs to 12.1 for the checkpoints of 150,000 small mailboxes, in one noisy pair.
What remains is that a B-tree reads what it rewrites, and that the range delete of transaction ids folds a group every 32 commits in this benchmark.

## Results

docs/large-data.md has the methods. Its key layouts, tombstone trial and restarts are of cc1e328, the five sites of a build equal to 043ab3d in the store, and the store alone and the load of 837d87f.
All precede the resident roots of 9e7f7c0. The programs for the store alone and for the layouts are not in the repository; the first is the prototype's benchmark.

| µs, new and 0.1.0, in pairs on one machine | cc1e328 | 837d87f |
|---|---|---|
| In memory | 62/98, 53/116, 61/121 | 56/106, 59/121, 60/104 |
| Beyond memory | 89/146, 81/160, 106/157 | 85/129, 100/131, 101/156 |
| One 2.4 GiB group | 67/76, 99/90 | 88/71, 105/69 |
| Uniform deletes | 192/171, 170/135 | 197/206, 190/202 |

The checksums of all answers were equal in every pair. So the store takes 46 to 63% of the old one's CPU in memory, and 51 to 76% beyond it.

- **The 60% condition, on five sites.** The CPU of the store's threads and the workers, as in the earlier entry, was 56% of 0.1.0's in one pair on four-core servers at 50,000 a second, whose answers were not verified.
  It was 63 and 53% in two verified pairs at 60,000, on one machine that other work overloaded. The margin is within the noise.
- **Restart.** Three more restarts of 837d87f, with its larger memtables, have no timing, because my script polled the wrong port. The log of the last shows 5 s.
- **Five sites, without the memory limit** but with the same small nodes and large data: 6,650 per core-second and 98.99% in budget. So most of the cost is missing the store's cache, and not the disk.
- **Tails of the layouts.** The first runs of 1 KB rows and random keys had a p99 of 30 and 41 ms, against 8.5 and 15.5 for 0.1.0. I suspected the deletion of files. Repeated on a slightly later build with the disk's
  counters recorded, they had 5.1 and 6.3 ms, and no slow request beside a deletion. The cause of the first result is unknown. The other two layouts were within 1.1 ms of 0.1.0.
- **Random keys double the files of a 1 GiB store under traffic.** Cleaning young files would bound that, but would also move pages that are about to die in every small store.

## Checks

500 seeds of `GroupStoreCrashTest` passed with the new folds, and 200 with the moved one-leaf groups. Of six deliberate faults in the new code, the tests caught five. The sixth lists a moved root leaf under the empty key.
By reasoning that is harmless today, because a root leaf is rewritten before it gets a sibling.
