# The row store

This is the store of release 0.1.0. [group-store.md](group-store.md) supersedes it.

## The problem

Three replicas apply every transaction, on uniformly random groups, so applying is the largest item in a write's CPU
budget. The goals were 15 µs for a 1.2 KB transaction, compaction included, 3 µs for a get and 15 µs for a 50-row scan.
**The result is 25 µs, 2.3 µs (cached) and 35 to 45 µs: two of the three goals were missed.**

## Method

`RowStoreBenchmark`, as it was until a3f4286: 2.5 million transactions (3 GB) on a million groups, 30% of them on the busiest 1%. Each writes
four incompressible rows (1,024, 64, 48 and 32 bytes) and a 48-byte header, 256 transactions to a write. The memory
budget is 256 MiB. Twenty rounds of checked reads run between the writes, so they see the store as compaction leaves it.
"Apply" is the CPU time of the process until compaction is idle, less reads and data generation; JIT compilation, about
1 µs, stays in. "Cached" reads repeat on 100 busy groups, whose scans return 35 rows on average. "Any" reads go to
uniformly random groups of about two messages, and mostly miss the block cache.

Each variant ran three times, in rotation, three at once, on a shared 32-core machine whose load average was between 11
and 45. Differences under about 10% are noise. The switches are in the commit "Add switches for the row store
configurations under comparison".

## Results

Median (range), in µs. Each row changes only what it names.

| Variant | Apply | Applying thread | KB written | Cached get | Any get | Absent get | Any 1 KB get | Cached scan | Cached reverse scan | Any scan |
|---|---|---|---|---|---|---|---|---|---|---|
| **Chosen:** universal, blob files | 24.7 (22.7-25.3) | 8.6 | 1.9 | 2.3 | 10.5 (9.8-10.6) | 6.0 | 12.6 | 34.6 | 45.1 (43.1-50.2) | 15.3 |
| Leveled with a 32 MiB base level | 28.3 (26.5-28.7) | 7.9 | 2.3 | 2.2 | 9.4 (9.3-9.9) | 4.8 | 12.4 | 31.1 | 40.0 (37.9-41.8) | 14.2 |
| Leveled, no blob files | 32.3 (31.3-37.0) | 8.2 | 6.6 | 2.3 | 11.6 (11.0-11.8) | 5.8 | 11.0 | 37.3 | 47.6 (46.7-53.1) | 17.9 |
| No blob files | 25.0 (23.1-27.5) | 8.0 | 4.1 | 2.3 | 11.7 (10.7-12.8) | 6.7 | 11.4 | 41.7 | 52.0 (49.6-61.5) | 19.7 |
| Compaction at 8 runs, not 4 | 22.3 (22.1-23.9) | 8.0 | 1.8 | 2.3 | 10.1 (10.1-11.1) | 6.2 | 12.8 | 38.6 | 47.5 (46.1-53.0) | 15.1 |
| Direct I/O for flush and compaction | 22.3 (21.5-22.9) | 8.6 | 1.9 | 2.6 | 26.8 (25.6-28.2) | 7.3 | 52.2 | 34.5 | 49.3 (49.0-51.3) | 34.6 |
| Continuous blob collection | 23.3 (21.9-25.2) | 7.2 | 2.2 | 2.1 | 9.4 (8.7-10.7) | 5.3 | 11.6 | 29.6 | 40.1 (37.6-48.8) | 14.0 |
| Unsorted writes | 25.2 (24.9-26.8) | 9.8 | 1.9 | 2.3 | 10.0 (9.8-10.5) | 5.5 | 12.7 | 36.9 | 45.8 (44.9-48.2) | 15.0 |
| No prefix filter | 23.9 (23.9-26.1) | 8.7 | 1.9 | 2.2 | 10.4 (9.9-11.2) | 6.0 | 12.8 | 32.5 | 43.7 (41.7-46.9) | 39.5 |
| LZ4 in every run | 24.8 (23.3-26.3) | 8.8 | 1.8 | 2.4 | 10.0 (10.0-10.9) | 5.7 | 13.1 | 35.7 | 47.0 (45.9-47.9) | 15.4 |
| No compression | 21.8 (20.5-22.5) | 8.6 | 1.9 | 2.3 | 9.6 (9.4-9.8) | 5.5 | 11.9 | 36.8 | 47.7 (44.9-49.4) | 14.9 |
| 4 KiB blocks, not 8 | 23.8 (23.4-25.1) | 8.7 | 1.9 | 2.4 | 10.2 (9.3-10.5) | 6.0 | 13.1 | 36.6 | 48.5 (42.7-54.1) | 15.3 |
| LRU cache, not clock | 23.4 (22.7-24.7) | 8.9 | 1.9 | 2.3 | 10.5 (10.4-11.2) | 6.1 | 13.2 | 38.0 | 47.6 (46.3-54.3) | 15.5 |
| Unpartitioned indexes and filters | 24.2 (22.8-25.0) | 8.6 | 1.9 | 2.1 | 7.2 (7.1-7.5) | 3.4 | 10.0 | 30.2 | 40.6 (39.3-41.3) | 11.5 |
| Huge pages for malloc | 23.1 (23.1-24.1) | 8.6 | 1.9 | 2.4 | 10.3 (10.0-10.7) | 6.0 | 12.7 | 36.6 | 46.5 (45.4-49.3) | 15.2 |
| 32 MiB memtables, not 64 | 24.6 (23.2-25.1) | 7.5 | 2.0 | 3.0 | 11.3 (11.1-11.6) | 7.0 | 13.9 | 37.0 | 48.3 (46.4-49.0) | 17.3 |

- **Universal compaction** saves about 7 µs against leveled without blob files, and about 4 µs with them.
- **Blob files** saved no CPU under universal compaction, against my expectation. They halve the bytes written, and
  five sites on one machine share one disk. They also keep the sorted runs small, which helps cold scans.
- **Direct I/O** saves 2 µs of copying, but every new file is then read from the device. A cold get costs 2.5 times as
  much CPU, and waits for the disk. The store uses the page cache.
- **Sorting** a write saves about 1.2 µs on the applying thread. Decoding, sorting and encoding in Java together cost
  1.1 µs, so I kept protobuf's generated decoder, with aliasing, rather than write one that makes no objects.
- **The prefix filter** makes a cold scan 2.6 times cheaper. The Java binding has only fixed-length prefixes, which is
  why a group's key starts with its shard and a hash.
- **No compression** is 3 µs cheaper on this incompressible data. LZ4 stays on for blobs and the oldest run, because
  mail compresses. That gain was not measured.
- **Unpartitioned filters** make cold gets 30% cheaper while they fit in the cache. In three earlier single runs with
  universal compaction and an LRU cache they did not, and a get of an absent key cost 32, 42 and 62 µs; with partitions
  it cost 6 to 7. A node's data will outgrow its cache, so they are partitioned.
- Block size, cache kind, huge pages, a higher trigger and a smaller memtable gained nothing beyond the noise.
- **A hash-linked-list memtable** returned wrong results to the benchmark's reverse scans, and was not timed.

In a profile of a similar configuration, a transaction cost about 5 µs in the memtable's skip list, 6 in flushes and 8
in compaction; 3.5 of the last two were the kernel's, mostly copying into the page cache. The cost follows the number
of keys, not of bytes: each of the five costs 4 to 5 µs. Fewer keys in a transaction is the next gain, not another option.

## Reads

All readers share one snapshot, which the applying thread takes after each write, so acquiring it is one
compare-and-set. Iterators are pooled, and keep their bounds in buffers that the next scan overwrites. Neither was timed
against its alternative. A profile showed a fifth of the read time in the JVM, largely allocating arrays from native
code. Copying through a reusable buffer took a forward scan of 50 cached rows in four runs from 33.7, 23.9 and 24.5 µs
to 28.2, 19.0 and 18.2; the reverse scan went from 28.2, 31.9 and 36.0 to 30.0, 32.4 and 28.5, which is no clear
gain. The table predates this change. A reverse scan costs about 30% more than a forward one, so a layout that is read newest first should sort that way.

## Range deletes

A write is first reduced to its net effect: the ranges, which then concern only stored keys, and the last write to each
key that no later range covers. A range of at most 1,024 keys becomes point deletes. In one run, on the applying thread,
a two-key range cost 9 to 26 µs, rising as sorted runs accumulated, against 3 to 6 µs for two point deletes. Callers
that know the keys should name them. A 2 GB range took 6 ms; the next two scans of it took 13 and 6 ms.

## What the faster configuration costs

Universal compaction runs only as data arrives, and a blob file stays while any of its values is live. A full disk,
which refuses writes, would therefore never have been freed by deletes. `SpaceReclaimer` merges the rows when the disk
is full or a third of the blob bytes are garbage, and the disk reserve includes the space for that merge. That leaves
half of a disk usable for small rows. RocksDB's continuous blob collection cost no measurable CPU here, but wrote 15%
more on data without garbage, and does nothing on an idle store. On a real 400 MiB tmpfs, deleting three quarters of the
rows of a full node let it resume after 8 s.

## Surprises

- The first run showed hot scans of 137 to 234 µs. The benchmark's "hot" reads seldom repeated, and direct I/O sent
  them to the device.
- RocksDB does not notice a missing blob file at open. The store checks.
- The blob age cutoff rounds down, so with fewer than four files a pass rewrote none, and the reclamation test timed out.
- Pooled iterators kept compacted files on the disk while no write arrived: 4.9 GB were counted for 2.9 GB of data.
- `SstFileManager` reported 2,459 MiB for 3,066 MiB of files after blob collection, so free space is measured from the
  directory.

[large-data.md](large-data.md) has larger stores, and data beyond the page cache. Not measured: a steady state with deletes.
