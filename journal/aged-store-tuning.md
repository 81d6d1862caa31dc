# Tuning the aged store

## Problem

After [value separation](value-separation.md), four targets were missed, and `mail-bodies` seemed slower than before. These were the last full runs, on shared cores:

| Without erasure; with it | `mail` | `mail-bodies` at 1/4096 | The same, with 0.5.0's store |
|---|---|---|---|
| Page KB for each commit | 2.12; 4.41 | 11.95; 94.6 | 13.6; 88.5 |
| Checkpoint reads | 0.47; 0.68 | 1.41; 1.74 | 0.87; 1.24 |
| Steps of a change list | 2.25; 2.44 | 1.59; 1.69 | 2.32; 1.83 |
| CPU µs for each transaction | 194; 154 | 816; 745 | 796; 457 |
| Commits a second with both delays | 2,130; 2,920 | 670; 770 | 1,770; 1,760 |
| The same, without the delay of requests' reads | 4,080; 3,770 | 320; 580 | |
| Seconds for 2 GB | 26; 22 | 13; 8 | 75; 68 |

## Three errors of the instrument

- **It timed the JIT compiler.** The CPU time came from a JVM that had run 75,000 transactions since its restart, and the compilers had 34% of the profile. Successive windows took 269, 168, 149 and 136 µs.
  The times now precede the restart, and follow four windows of warm-up. That is no gain of the store, so the old store was measured again in the same way.
- **Cached mailboxes counted as cold,** which had made a test accept 0.9 steps. A request without a read no longer counts.
- **A second copy of an aged directory never started.** The host's sync watermark rightly took it for a rollback. The model now deletes its watermark when it stops.

## Results

`kopra bench-store mail`, on three cores with the generator, of a busy machine. The builds alternated, and each continued its own directory, so its age rose from about 17 to 28 days.
"Old" is 0.5.0's store with this instrument. No run had a violation.

| Without erasure | Old | New | New, one run without erasure and then with it | Target |
|---|---|---|---|---|
| Page KB for each commit | 13.1; 14.7; 15.6 | 2.19; 2.64; 2.53 | 2.21, 4.48 | 2.5, 4.5 |
| RocksDB KB for each commit | 0.15 | 0.42; 0.44; 0.45 | 0.42, 0.36 | |
| Checkpoint reads | 2.3; 2.5; 2.7 | 0.46; 0.63; 0.56 | 0.46, 0.70 | 0.5 |
| Steps of a list | 4.8; 4.7; 4.7 | 1.98; 2.00; 1.99 | 1.98, 1.98 | 2 |
| Steps of a body | 3.1; 3.4; 3.3 | 2.3; 2.2; 2.3 | 2.3, 2.2 | 3 |
| Steps of a change list | 3.5; 3.8; 3.6 | 1.73; 1.64; 1.79 | 1.77, 1.78 | 2 |
| CPU µs for each transaction | 157; 169; 202 | 114; 158; 136 | 104, 123 | **Missed:** 80, or half |
| Commits a second with both delays | 1,300; 1,130; 1,080 | 2,740; 2,640; 2,490 | 2,650, 2,720 | |
| The same, without the delay of requests' reads | 1,340; 1,240; 1,100 | 6,410; 5,650; 5,540 | 5,740, 3,710 | **Missed:** 7,000 |
| Without any delay | 4,420; 4,180; 2,540 | 7,720; 5,740; 6,990 | 7,270, 7,250 | |
| Seconds for 2 GB | 421; 405; 423 | 16; 13; 17 | 18, 13 | 20 |
| File bytes for each byte of rows | 0.77; 0.73; 0.74 | 0.84; 0.80; 0.81 | 0.84, 0.77 | 0.85 |

Both stores get more expensive with age. After 20 days without any erasure, the new one is slightly above its targets for bytes and checkpoint reads. The three cores limit the commit rate to about 7,000 even without a delay.

## Each change

Single runs on copies of one directory. The first three changes were run together, and each is given the figure that only it can affect.

| Change | Gain | Cost |
|---|---|---|
| The gets of one request advance level by level (`ValuePrefetcher`) | A change list takes 1.76 steps instead of 1.9 to 2.2. By design, 16 cold gets take three steps instead of up to 33 | A second search of pages in memory, on the blocking path only |
| Key filters of up to 255 bytes instead of 127 | Reads for each write 2.7 → 2.45; for each transaction about 1.39 → 1.29 | RocksDB writes 0.42 KB for each commit instead of 0.30. Checkpoint reads rose by about 0.03, in the same run |
| After a late checkpoint, all helpers join at once and the files sync in parallel. The victims' summaries are read in one batch | 4,640 → 6,050 commits a second | Parallel syncs may delay the WAL's, so a paced checkpoint does not use them |
| A paused scan keeps its unread leaves, and reads 8,000 rows ahead | 25.0 → 19.4 s for 2 GB, with 18% fewer reads | Up to 1 MiB for each paused scan, instead of 256 KiB |

- **The checkpoint thread's wall time** with both delays was 35% tasks, 17% RocksDB's flush, 16% serial syncs of up to six files, 9% summaries and 6% waiting for helpers. Helpers joined one for each task, and only once the next memtable was ahead.
  Each summary was freed with a shared arena, which makes a handshake with every thread.
- **The scan's buffer evicted the least recently used record.** For a scan that is exactly wrong: the used leaves are finished, and the unused ones come next. Leaves and inner pages caused 70% of the waits.

## Where the CPU goes

A transaction makes 1.3 reads. In the profile, their system calls are 30%, or about 30 µs each with this virtual disk, where the roofline assumed 11. Decompression and validation are 7%, checkpoints 9%, and the event loop 15%.
So 80 µs needs about half the reads. The misses before these changes were:

| Page | Share | Mean size |
|---|---|---|
| Deltas, for gets | 28% | 3 KB for the account row, and mostly 13 to 19 KB otherwise |
| Deltas, for scans | 20% | 9 KB |
| Leaves | 31% | 4 KB |
| Inner pages | 18% | 3.5 KB |

The cache has 5.7 KB for each mailbox, so one large delta displaces several mailboxes' inner pages. Not tried: a probation queue for large entries, and a smaller retained delta.

## `mail-bodies` is not slower

At 1/4096 a timed interval has 150 commits, fewer than one checkpoint, so the earlier figures were noise. One run each at `--scale 2048 --checkpoint-scale 64 --warmup-windows 16`, after 12 windows:

| | Old | New |
|---|---|---|
| Page KB for each commit | 12.3 | 11.6 |
| Checkpoint reads | 0.60 | 0.79 |
| Steps of a list, body, change list | 2.4, 3.4, 2.4 | 1.9, 2.1, 1.7 |
| CPU µs for each transaction | 132 | 139 |
| Commits a second in a whole window, with the delays of checkpoints | 2,950 | 3,010 |
| Seconds for 2 GB | 72 | 5 |

The quarter windows of that run are still too short: without a delay they gave 14,700 and 5,600 commits a second.

Its 95 KB with erasure is the sweep, which rewrites 1.7 TB in five days whatever the traffic is. That is 4 MB/s, or 56 KB for each of 70 commits a second, and more as the model's store grows.
Skipping files without garbage would not help, by arithmetic: 7% of the messages are deleted in a period, and a file has 1,600. Only overwriting dead values in place would.

## Other layouts

`StoreCostModel LAYOUT 4096 256 3 2`, with both stores at the same time on separate cores. Each cell is old → new, without erasure and then with it.

| Layout | KB written | Checkpoint reads | µs of writing | µs to delete a group |
|---|---|---|---|---|
| Overwrites of 100 bytes | 3.9; 3.5 → 1.8; 1.5 | 0.41; 0.35 → 0.43; 0.24 | 26; 22 → 19; 13 | 42 → 36 |
| Random overwrites of 1 KB | 17.9; 17.8 → 3.1; 4.8 | 2.3; 2.3 → 1.9; 2.9 | 56; 55 → 55; 67 | 65 → 134 |
| Queues of 1 KB | 8.2; 18.1 → 3.5; 3.3 | 1.5; 2.2 → 1.9; 2.2 | 39; 60 → 64; 48 | 74 → 149 |

A mass delete of values of 1 KB takes twice the CPU, and five reads for each group instead of one or two, because it must read the pointers.

## What remains

- The sweep runs on one thread before a checkpoint's other work, which is the likely reason for 3,710 commits a second with erasure. It could run beside the groups outside its range.
- Scrubs, copies and a node's backups read without the cache. `SeparatedValuesTest` checks that such a scan evicts nothing, and that cleaning and erasure keep the version that an incremental backup compares.
  Neither was measured on a cluster. An `export_group` query from a client does fill the cache.

## A fourth error of the instrument

Transaction ids expire by the wall clock, after ten minutes, and a whole run is shorter than that. So the model's mailboxes kept thousands of ids and almost never had the range delete
that makes a real one fold every 33 commits. I noticed because the cost jumped in one window every 150 s. The model's node now keeps ids for 2 s.

On one directory, the next windows went from 2.3 KB and 0.52 checkpoint reads to 2.6 and 0.66, a few model days later. Space fell from 0.84 to 0.78, since ids count as file bytes but not as rows.
The figures of 0.5.0 above were not measured again, so they also lack those folds.

## Two constants

`StoreCostModel MAIL 4096 256 3 0`, whose counts repeat exactly. For the last column it was given a quarter period with four reads for each commit: 85% of the account row, and 15% of a list.

| Ids for each range delete | Retained after a fold | Other change | KB for each commit | Checkpoint reads | Reads of five transactions |
|---|---|---|---|---|---|
| 32 | 24 KiB | As before | 2.04 | 0.47 | 3.76 |
| 64 | 24 KiB | | 1.81 | 0.37 | 3.89 |
| 128 | 24 KiB | | 1.85 | 0.34 | 3.76 |
| 128 | 12 KiB | | 1.67 | 0.32 | 3.20 |
| **128** | **6 KiB** | | 1.67 | 0.33 | 3.06 |
| 128 | 3 KiB | | 1.72 | 0.34 | 2.96 |
| 128 | 6 KiB | Three deltas | 1.92 | 0.29 | 3.17 |
| 64 | 6 KiB | | 1.89 | 0.43 | 2.96 |
| 64 | 24 KiB | Six deltas | 1.72 | 0.48 | 3.98 |
| 64 | 16 KiB | Fold at 32 KiB | 1.87 | 0.39 | 3.31 |
| 64 | 36 KiB | Fold at 72 KiB | 1.83 | 0.36 | 3.72 |
| 64 | 24 KiB | Four times the cache credits for small entries | 1.81 | 0.35 | 3.72 |
| 64 | 24 KiB | A read of a large entry rarely earns a credit | 1.81 | 0.37 | 3.96 |

- **128 ids** alone save 9% of the bytes and 28% of the checkpoint reads. A rarely written group then keeps up to 256 expired ids instead of 64, about 7 KB more before compression, and their stored results.
  Rejected: the same constant in the simulator, where ids would then seldom expire. It keeps 32.
- **6 KiB of retained changes** alone save 19% of the requests' reads, and another 10% of the bytes. An earlier trial found no change, because it counted only writes.
  The retained delta was the large one that displaced other pages. In `bench-store`, reads fell from 1.36 to 1.0 for each transaction, and the rate with both delays rose from 2,700 to about 5,000.
- I expected the cache's policy to matter most. It gave 4%, for more copying in the ring, and was dropped.
- Fifteen helpers and three times as many tasks gave 5,716 commits a second, against 7,975 in the next run with seven. That is noise or a loss, so seven stay.
- Rejected by arithmetic: 30% of garbage would fit the space target and lower the cleaning. But it takes users' disks to improve only the figure without erasure, which no real node has.

| Other layouts, before → after both changes | KB for each commit | Checkpoint reads |
|---|---|---|
| Overwrites of 100 bytes | 1.78 → 1.47 | 0.43 → 0.15 |
| Random overwrites of 1 KB | 3.09 → 3.26 | 1.91 → 1.88 |

The builds with and without both changes alternated three times. `mail-bodies` used the options above.

| Cost elsewhere | Before | After |
|---|---|---|
| In-memory `mail` at 15,000 a second on one node, µs for each transaction | 63; 61; 62 | 57; 57; 62 |
| `mail-bodies`: KB for each commit | 11.7; 11.7; 11.5 | 11.3; 10.4; 11.3 |
| CPU µs for each transaction | 236; 212; 218 | 225; 250; 246 |
| Commits a second with the delays of checkpoints | 2,568; 1,969; 2,046 | 1,756; 1,856; 1,702 |

**`mail-bodies` was slower in all three pairs with delays, by 14% in the medians,** and its median CPU time rose by 13%. Its counts do not show a cause, its timed window lasts about a second, and it was not profiled.
The changes stay, because `mail` is the main job, and the same node with bodies needs only 70 commits a second.

[docs/large-data.md](../docs/large-data.md#an-aged-store) has the three final runs. One before them, with the two values as switches and seed 1, had the same counts, 111 and 81 µs, and 6,308 and 4,622 commits a second.
0.5.0's store was not run beside them. Against its 157 to 202 µs above, 80 to 104 is about half, but that is no comparison within one run.

## What limits the rest

- **CPU.** In the profile, system calls are 41%, and a third of that is the context switch of a thread that waits for the disk. The event loop is 18%, checkpoints 12% and RocksDB 5%. No Java method has over 3%.
  A further gain needs reads that do not block a thread, which is a new design.
- **The commit rate.** With both delays, the checkpoint thread spends 34% of its time in tasks, 14% waiting for the last helper, 14% in RocksDB's flush, 8% in the final syncs and 7% deleting files.
  Most of the last four is fixed for each checkpoint, and the model's have 300 commits where a real one has 75,000.
- **The 2 GB read** took 133 and 46 s in two runs with a load average over 100 on the machine, and 15 s on a copy of the second directory. The cause was not profiled.
