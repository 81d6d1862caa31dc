# An instrument for the aged store

## Problem

Every published figure of the store was of fresh data that nearly fits in memory. An earlier study of a 1/256 model, with a patched build and a
preloaded library, found 7 to 11 KB of page writes for each commit, against the documented 1.5. A redesign needs that measurement from the product itself.
`kopra bench-store` is that instrument; [docs/benchmarks.md](../docs/benchmarks.md#the-store-at-100-times-memory) describes its use. The store's behavior is unchanged.

## Design

- **One seam.** `StorageEnvironment` supplies the directories, the clock and the sizes when the storage opens. A normal node gets the same objects as before,
  so no read or write has a new branch. `MeteredDirectory` wraps `WalFile`. A batched read must call `IoMeter.startReads(n)` on the thread that needs the
  pages, because the thread's name separates checkpoints from requests.
- **A step is a link in a chain.** A read's step is one more than the highest step that had ended when it began. Counting the periods with a read in flight
  was rejected: one slow read would hide a serial chain beside it.
- **The clock follows the commits.** Shorter periods would have needed a setting for each, and would charge erasure at the wrong rate. With 2,250 commits
  for each real second, five days are 648 commits for each mailbox, whatever the erasure policy is. Files that survive the period are charged at their size.
- **A closed loop that waits during a stall.** The node's backlog is not scaled, and hid the stalls in the earlier study.
- **`mail-bodies` keeps the bytes of a mailbox, and the bytes that arrive in a day.** At 2,250 commits a second, its store would grow about fivefold in one period.

## Baseline

Single runs on three cores of a busy virtual machine, each beside another run or a build. Trust the counts; the times are rough.
A/B means `--scale A --checkpoint-scale B`. No check found a violation in a run that finished.

| Without erasure | Earlier study | `mail` 4096/256 (default), 54 windows | `mail` 1024/128, 24 windows, not steady | `mail-bodies` 1024/128, 24 windows, not steady |
|---|---|---|---|---|
| Page KB for each commit | 7 to 11 | 13.1 | 11.3 | 12.4 |
| RocksDB KB for each commit | | 0.14 | 0.15 | 0.50 |
| Checkpoint reads for each commit | 1.6 to 2.5 | 2.3 | 2.2 | 0.64 |
| Steps of a cold list; body; change list | 5.6; 5.3; 5.4 | 4.6; 2.8; 3.6 | 4.3; 2.9; 3.3 | 2.9; 3.0; 2.4 |
| CPU µs for each transaction | 164 | 205 | 176 | 387 |
| Commits a second with both delays; the read delay; none | 1,700 to 3,400 | 1,220; 1,220; 2,870 | 1,200; 1,140; 1,770 | 910; 1,180; 1,020 |
| Seconds for a 2 GB group, extrapolated | 360 | 452 | 592 | 94 |
| File bytes for each byte of rows | 0.77 | 0.77 | 0.75 | 0.60 |

| With erasure | Earlier study | `mail` 4096/256 | `mail` 1024/128, stopped after 3 of 12 windows | `mail-bodies` 1024/128 |
|---|---|---|---|---|
| Page KB for each commit | 12 to 22 | 58.0 written and 0.9 overdue | 59 to 61 written | 24.2 written and 58.5 overdue |
| Checkpoint reads for each commit | 2.2 to 4.7 | 10.4 | 10.6 to 10.9 | 1.1 |

The erasure period of 4096/256 ran on the reused directory. After it, a cold list took 2.4 steps, because eager folds leave few deltas, and a transaction took 302 µs.

## Differences from the earlier study

- **Cleaning takes about 2,500 commits for each mailbox to become steady.** Garbage reaches its limit of 20% by window 6, but the first victims are nearly empty.
  At 4096/256, windows 6, 12, 24, 36 and 54 wrote 2.3, 4.5, 8.5, 10.7 and 13.2 KB for each commit. The cost still rose by 0.7% a window, and the files had doubled.
  Before cleaning, both models agree: 2.1 to 2.5 KB there, and 1.9 to 2.5 at 1024/128. With garbage spread evenly, cleaning multiplies that by 1/0.2, which is the plateau.
- **Erasure costs up to three times the study's figure.** The study let garbage reach 55%, so it had not paid for cleaning its eager folds. Here garbage stayed at 22%.
  The study's 12 KB times five is the 60 KB here. This explanation is arithmetic, not an experiment.
- **Cold bodies and change lists take fewer steps.** The study asked for random old messages and changes. These are the workload's own requests, mostly of recent ones,
  and a get ends at the first delta that has its key. That is from reading the code.
- **A group is read more slowly,** although the delay is the same. These groups are aged, with 6 KB of rows for each read, and a read took 1.4 to 1.9 ms on the busy machine.
- **Most of the erasure figure of `mail-bodies` is the charge.** The store rewrites two expired files in a checkpoint. A real node would start extra checkpoints every 5 s,
  but the model polls for them in real time, which is far slower than its clock.

## What failed

**One factor for everything.** At 1024/1024, files have 64 KiB and the memtable 128 KiB. The model then has as many files and checkpoints as the real node.
In 15 stack samples, 11 were in RocksDB's flush, file deletion, or passes over all files.

| `mail`, `--scale 1024` | `--checkpoint-scale 1024` | 128 |
|---|---|---|
| Page KB for each commit in windows 2; 6; 10 | 2.5; 2.7; 5.1 | 2.1; 2.5; 4.4 |
| Checkpoint reads in window 10 | 1.6 | 1.4 |
| Commits a second in window 10 | 1,340 | 4,630 |

So a larger memtable lowers the counts by about 15%, because a checkpoint merges more commits of each mailbox. 4096/256 is another 20 to 30% lower at the same age.
A real node therefore probably writes more than the default reports.
Confirm a result that is near its target at 1024/128 or 256/256. The default is 4096/256 because it ages for 54 windows in eight minutes.

**Two equal windows as the test of steadiness.** It passed at 5.3 and 5.1 KB, less than half of the plateau. Now three windows must agree, and at least 36 must have run.

**Cold reads right after the start.** The lists showed up to 1.1 more reads than steps, although this store reads serially. The probe now waits until the node reads nothing by itself.
One small run then had equal counts. The tables above precede that change, so their steps of a list may be slightly high.

**The first window after a restart.** On the reused directory it wrote 16.0 KB for each commit, against 13.1 before. Use `--min-aging-windows 4` to leave it out.

**Wrong guess: one erasure period of aging would be enough.** It takes about four.

## Roofline for `mail`

All by arithmetic. A client commit stores 0.45 bodies of 0.53 KB after compression, and about 0.2 KB of other rows.

| Row | Bound | Basis |
|---|---|---|
| Bytes for each commit | 0.45 KB | Each new byte once. Deletes free 0.05 KB of bodies, whose cleaning at 20% garbage adds up to 0.2 KB |
| With erasure | 2.2 KB | Rewriting 1.7 TB in 972 million commits adds 1.75 KB, or 1.4 if a fifth is garbage. Less needs files without deleted rows to be skipped |
| Checkpoint reads | 0.002 | Appending needs none, and 1.75 KB for each commit can be read in runs of 1 MiB. In single pages of 5 KB it is 0.35 |
| Cold steps | 1 | If memory has the page's address. 8 GiB are 5.7 KB for each mailbox, less than an inner page, so 2 in practice and 3 for a body outside its leaf |
| CPU for each transaction | 17 µs above the in-memory cost | 1.5 reads at the 11 µs that the study measured for io_uring |
| Commits a second with 1 ms reads | 1,000 × reads in flight / reads for each commit | Eight threads and 2.3 reads allow 3,500. 64 in flight and 0.5 reads allow 128,000, so the CPU would be the limit |
| A 2 GB group | 2.4 s | 1.2 GB of pages at 500 MB/s. The 324,000 single pages take 5 s with 64 in flight |
| File bytes for each byte of rows | 0.55 to 0.6 | Bodies compress 2:1 at best. Today's 0.77 is 0.61 without its garbage |
