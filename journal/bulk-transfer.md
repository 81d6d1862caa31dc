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
