# Values outside the pages, batched reads and the erasure sweep

## Problem

The [aged store](aged-store-benchmark.md) wrote 11 to 13 KB for each commit, and 59 with erasure, against a roofline of 0.45 and 2.2. Bodies shared files with short-lived leaves,
so garbage was spread evenly and cleaning multiplied every write by five. [docs/storage.md](../docs/storage.md#store-format) describes the new design.

## Results

`kopra bench-store mail` at 4096/256, on four cores with the generator. Each is one run, and none had a violation. Trust the counts: the runs of the second and third column shared their cores with other work.

| Without erasure; with it | Before | Only batched reads | Values, filters, sweep | Final, on that directory 10 days later | Target |
|---|---|---|---|---|---|
| Page KB for each commit | 10.6; 58.8 | 11.2 | 2.22; 4.64 | 1.7 to 2.2 | 2.5; 4.5 |
| RocksDB KB for each commit | 0.13 | 0.13 | 0.31; 0.30 | 0.30 | |
| Checkpoint reads | 1.9; 10.4 | 2.0 | 0.50; 0.71 | 0.42 | 0.5 |
| Steps of a list, body, change list | 4.7, 2.9, 3.7 | 2.1, 3.0, 3.5 | 2.0, 2.6, 2.5 | 1.9, 2.3, 2.2 | 2, 3, 2 |
| CPU µs for each transaction | 142 | 173 | 213; 174 | 97, under a profiler | 80 |
| Commits a second with both delays | 1,330 | 1,600 | 1,620; 1,900 | 3,170 | |
| The same, without the delay of requests' reads | | | | 6,980 | 7,000 |
| Seconds for 2 GB | 449 | 53 | 99; 88 | 18 | 20 |
| File bytes for each byte of rows | 0.76 | 0.76 | 0.84; 0.81 | 0.85 | 0.85 |

- The erasure figures of "Before" are from the earlier entry. The third column halved all leaves, and the final build halves only some. The final CPU includes other changes to the event loop.
- The first pass after 20 days without erasure wrote up to 9.5 KB and read up to 5.2 times for each commit. The benchmark now measures the period after that pass. An upgrade also starts with a fast pass.
- With both delays, checkpoints stalled writes for 77% of the time before, and 5% now. By arithmetic, the limit is now the three busy mailboxes, which read serially. So the benchmark got the row without their delay.
- The timed groups for 2 GB are the busy ones, after a sweep. The gain from 88 s came with keeping a scan's pages between its 1,000-row calls, and with idle cores.
- A few percent of the "cold" mailboxes are cached, as 1.9 steps shows.
- In memory, on one node, transactions per core-second before and after: `mail` 26,600 and 25,900, then 30,500 and 34,800; `mail-bodies` 9,700 and 10,300.
  `RowStoreBenchmark` took 11 to 14% longer in two pairs, also in code that did not change. A loss of a few percent is not excluded.

## Options

`StoreCostModel` runs the store alone with the same ratios, on one core in about two minutes. For the old store it gives 11.1 KB and 1.7 reads, as the benchmark does.
The commit "Keep large values outside the pages, filter deltas, and erase with a sweep" has the switches, and the next one removes them.

| Change, cumulative unless rejected | KB without erasure; with it | Checkpoint reads |
|---|---|---|
| Before | 11.1; 42.8 | 1.68; 4.43 |
| Values from 768 bytes in files by age, filters and the sweep | 2.92; 5.21 | 0.63; 0.82 |
| Rejected: merge into a small cached delta | 3.01; 5.29 | 0.53; 0.73 |
| Moved leaves in their own files | 2.60; 5.07 | 0.51; 0.78 |
| 25% garbage instead of 20 | 2.54; 5.03 | 0.49; 0.75 |
| Prefer old victims, by the square root of their age | 2.41; 5.03 | 0.47; 0.74 |
| Rejected: all leaves of 4 KiB, which made a loaded index larger | 2.19; 4.69 | 0.52; 0.77 |
| Rejected: all of 2 KiB | 2.17; 4.68 | 0.58; 0.90 |
| **4 KiB only for leaves with a change inside** | 2.22; 4.71 | 0.54; 0.77 |
| Rejected: a threshold of 4 KiB. It scans with a third of the reads, but requests read 23% more | 3.47; 5.42 | 0.83; 0.78 |
| Rejected: 192 bytes. Requests read 16% more | 2.25; 4.76 | 0.54; 0.80 |
| Rejected: value files for eight shard ranges. Scans read 15% less, with up to 2.5 times the files | 2.47; 4.94 | 0.92; 1.08 |
| Rejected: more cache credits for inner pages; a lower limit for retained changes | No change | No change |

| Other layouts, before → after | KB without erasure; with it | Checkpoint reads | µs of writing, with erasure | Space without erasure; with it |
|---|---|---|---|---|
| Overwrites of 100 bytes | 3.9; 3.5 → 1.8; 1.5 | 0.41; 0.35 → 0.42; 0.23 | 29 → 24 | 0.88; 0.88 → 0.86; 0.90 |
| Random overwrites of 1 KB | 17.9; 17.8 → 3.1; 4.8 | 2.3; 2.3 → 1.9; 2.9 | 57 → 67 | 0.67; 0.67 → 0.87; 0.73 |
| Queues of 1 KB | 8.2; 18.1 → 3.5; 3.3 | 1.5; 2.2 → 1.9; 2.2 | 51 → 39 | 0.78; 0.67 → 0.80; 0.73 |

Deleting a whole mailbox now reads its leaves of pointers: about 7 reads and 300 µs, against 3 and 110.

## Why a sweep

The plan was to fold the groups of each expired file. By arithmetic that fails with value files: moving one value of 0.5 KB rewrites a leaf and an inner page, and one file has the values of 100,000 groups.
A sweep in key order rewrites each leaf once, has an even pace, stops inside a large group, and leaves each group's values adjacent. A scan takes 39 reads for each MB with it, 300 without, and took 139 before.

A moved leaf drops the rows that its deltas hide. So no checkpoint copies an old value, and one pass completes a requested erasure. The old store extended the erasure to new files instead,
and in one seed of `ExtremeRowsTest` it had not finished after 300 rounds of writes and maintenance.

A moved leaf keeps its first address as its origin, which incremental backups compare. It must lose that when it drops a row: after later deletes, a range could otherwise get its old description back without that row.

## What remains

[aged-store-tuning.md](aged-store-tuning.md) continues this entry, and corrects its CPU times.

- The sweep is 2.8 of the 4.7 KB, because the model's store doubles. Its 0.39 reads are one for each new value; a page cache should absorb most.
- Folds are 1.3 KB. A range delete of transaction ids forces one every 32 commits, which range tombstones in deltas would avoid.
- Not measured: one scale factor for everything, at which the old store wrote twice as much; aged `mail-bodies`; the filters alone; threads against io_uring; the memory of 1.5 million roots with filters.
- Each value is compressed alone, so similar values of 1 KB may take more space than in a shared leaf. The benchmark's bodies have nothing in common.
