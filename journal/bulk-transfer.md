# Moving data in bulk

## Problem

An empty node was rebuilt at 50 MB of store a second. Five four-core machines, 30 to 90 ms apart, reproduced that: 49 MB/s, or 96 MB/s of rows.
The rows crossed the network uncompressed, from the nearest source, one chunk for each round trip, and the event loop decoded them and encoded them
again for the WAL. Shard copies and snapshots were not paced, and backups had a fixed rate.

The limits of those machines, measured with plain TCP and `dd`:

| Path | MB/s |
|---|---|
| One connection, 35 ms, with a send buffer of 4 MiB | 78 |
| Four connections from one machine | 180 |
| One connection from each of four sites | 249 |
| Direct writes to the disk | 1,500 to 2,200 |

Their virtual network takes one to two cores at such rates. Rows in all runs are 1 KB and compress 2:1. MB/s is of the store's files unless it says rows.

## Options

| Option | Verdict |
|---|---|
| Send the store's pages, and write them past the WAL and the memtable | Not built. A page is durable only with a checkpoint, so each group's record would wait for one, and replay must not repeat an earlier drop of its rows. In a profile of the chosen design, decompression, the memtable and building pages are about 40% of the receiver's process. With the network's cores, it would gain about a quarter |
| Compress rows on a worker, and put the same frame in the receiver's WAL | Chosen, for shard copies and snapshots (`TransferChunk`) |
| Pull from the source with the fewest streams, not the nearest | Chosen for joins. A source in the same site still comes first |
| A window of chunks for each stream | Chosen. It is the gain for one large group |
| One request protocol for shard copies, snapshots and backups | Not built. They share the pacer, and the first two the encoding. A snapshot's source keeps no state, a shard copy's holds a store snapshot, and a backup reads a cut in a format that outlives the store's |

## Rebuilds

From the first copied byte until the last shard is recorded, which includes about 3 s of waiting for leases. The "after" builds also have a new memtable
and checkpoint, and the changes were not measured one by one. Runs were not alternated.

| Cluster and data | Before | After |
|---|---|---|
| Five machines; 1,500 groups, 5.6 GB of rows; 16 MiB in flight | 49 | 91 |
| Five other machines; 51,500 groups, 6 GB; 12 MiB for each source | | 89, 40 and 70 while their hosts were busy; later 104, 105, 103 |
| Three sites on one four-core machine: 600 groups of 5 MB | 61, 67 | 96, 94 |
| The same: 400,000 groups of 4 KB | 40, 37 | 46, 51 |
| The same: one group of 2 GB | 19, 21 | 58, 67 |

The target was three times, and only the single group reaches it. I first took 91 MB/s for the limit of the window, since 16 MiB for each 75 ms is
about that rate of rows. A window three times as large gained little. The receiver uses two cores, a fifth of that to compile, beside those of the network; I
did not isolate what limits it now. Small groups cost a load, a listing at every source and several records each, on the loop.

A load through clients is commits, so it cannot move pages. With commits of 500 KB, five machines took 101 MB of rows a second before and 91, 92 and 106 after; the
central site receives all of it, and its machine was 85% busy, half of that outside the process. Three sites on one machine rose from 60, 35 and 57 to 75, 44 and 71 for
the three data sets above, and from 137 to 214 on a 32-core machine. That gain is from the write path and the store, not from this entry.

## The pacer

`BulkPacer` is one token bucket whose rate follows the excess of late writes. Full backups of 6 GB beside `mail` at 20,000 a second, single runs:

| Pacer | MB/s for each node | In budget (writes) | Without a backup |
|---|---|---|---|
| 20% up or down each tick; the first backup under load | 53 | 94.4% (74.5%) | 99.5% (97.1%) |
| Slow start, then 3% up; 0.75% of writes may be late; at least 16 MB/s. A host stole 35% of a core | 20 | 95.6% (86.2%) | 98.8% (95.6%) |
| The same later, with the backup in two thirds of the measured time | 16 | 99.65% (98.6%) | |
| 1.5% may be late; at least 32 MB/s | 25 | 99.2% (96.6%) | 99.96% (99.8%) |
| The same with three open packs, not up to twenty (chosen) | 39, 69 | 99.5, 98.2% (98.1, 95.1%) | 99.9% (99.6%) |

A lower rate does not remove the cost. With copying at about one core in all, the nodes used three more cores than without a backup: the rest is mostly the
before-images of live writes. Young collections also went from about 6 to 15 ms.

Large commits have their own pause (workload-isolation.md). Allowing 5% of late writes instead of 2% gave 1.5 and 1.65 commits of 16 MiB a second, but 98.35 and 99.11%
in budget, so 2% stays. That trial also checked every 100 ms instead of 300, which stays: `imports` ran 7.7 a second with 99.97% in budget. The combination was not measured.

## Backups beside live traffic, again

The target was 99% in budget, with writes within 3 points of no backup. Five other four-core machines had the same data, which `mail` grew to 8.7 GB.
Shares come from the benchmark's timeline, over copying and releasing; "before" is the 10 to 25 s before the command. "Cold" is a node's first backup.
Runs were not alternated. The hosts stole up to 30% of a core in the runs of the first variant and up to 70% later, so compare each run with its own "before".

| Variant | `mail` a second | MB/s for each node | In budget (writes), % | Before |
|---|---|---|---|---|
| As above (0d62a62) | 20,000, cold | `--rate 1`, for 15 s | 97.4 (91.9) | 99.95 (99.7) |
| | 20,000, resuming that | 31 | 98.9 (95.2) | The same |
| | 20,000 | 32 | 99.4 (97.0) | 99.4 (99.0) |
| | 60,000 | `--rate 1`, for 15 s | 98.7 (93.6) | 99.6 (97.4) |
| | 60,000, resuming that | 21 | 97.4 (88.3) | The same |
| At least 8 MB/s; 256 write-backs a batch before the listing, not 4,096 (ffac25e) | 20,000, cold | 25 | 96.1 (81.8) | 99.2 (95.5) |
| | 20,000 | 28 | 99.2 (95.4) | 98.6 (96.1) |
| Also 1% may be late, above a baseline that cannot rise during the backup | 20,000, cold | 14 | 97.8 (89.6) | 99.2 (95.5) |
| Also starting at 8 MB/s; without the small batches (dd21a40) | 20,000, cold | 13 | 97.8 (89.5) | 99.0 (94.6) |
| | 20,000 | 11 | 99.1 (95.3) | 99.8 (98.6) |
| | 60,000 | 10 | 95.4 (75.5) | 97.9 (87.0) |
| | 60,000 | `--rate 1`, for 45 s | 95.2 (78.3) | 98.7 (91.9) |
| | 60,000, resuming that | 17 | 95.8 (79.2) | The same |
| | None | 122, 136 | | |

In five runs the traffic ended 8 to 26 s before the backup did. What delays the writes:

- **Before-images, at any rate of copying.** At 60,000 a second the workers went from 22% of a core to between 29 and 37%, and `--rate 1` cost 4 and 14 points of the writes.
  No pacer can remove that, and a slower backup prolongs it. The next design should end a group's before-images once it is copied, or read a store snapshot.
- **Young collections.** At 32 MB/s they came every 3 to 5 s instead of every 20 to 30 s, and took 10 to 30 ms.
- **The start and the release,** for a second or two each. I blamed the write-back of all changed headers. With small batches 22 and 26% of the writes of the worst second were late,
  against 28 and 29%, so that guess was wrong. New TLS connections and 16 simultaneous listings remain untested causes.
- **Compilation** in a node's first backup: up to 80% of a core. Starting at the minimum rate did not remove its worst second.

The baseline of `LiveLatency` rises after 2 s of high pressure, so a backup sped up again while a fifth of the writes were late. Fixing the baseline did hold the rate down,
but to a third, and no run shows that live traffic gained from it. So dd21a40 is reverted, and the first variant stays.

## Growing from five to six nodes a site

The planner already moved 1.65 times the new nodes' share. "Five times" holds for sites of 50 nodes or more. The cost was latency:

| Cause | Change |
|---|---|
| A sixteenth of each site's shards had no voter there | At most a 32nd of one node's share moves at once: 21 shards. An empty cluster then needs 4 minutes |
| A new member needed an election for each group of its predecessor | It starts a term. One new node then had 291 resumed rounds and 36 elections |
| Each peer attached each map on three lanes, and the loop decoded and encoded every copy: 24 ms of a loop for each map, and 39 on the controller | Maps stay encoded unless they are new |

Thirty nodes on one eight-core machine, `mail` at 1,200 a second, single runs. That machine is short of CPU, so these overstate the cost.
With the first two changes, 86.4% were in budget during the growth, against 99.1% before it. With all three, 93.7% against 99.6%. None failed.
Single requests took 2 s, which I did not explain. The target of one point is missed there.
