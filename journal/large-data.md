# Data beyond memory

[The last section](#the-results-published-with-010) has the figures. This is what the first runs on a large store exposed. The machine's
load average was 20 to 90 from other work, on other cores and the same disk. Nodes with four cores still used ZGC.

## Memory was more than twice its budget

A node with `--node-memory 6144` reached 8.9 GB resident, while `store_memory_bytes` stayed at its bound of 1.9 GB. I first
suspected a native leak. `jcmd VM.info` showed 2.8 GB allocated and 3.4 GB freed but retained, in 109 glibc arenas. A block is
allocated by whichever worker misses the cache, and returns to that worker's arena, so each arena grows to its own peak. Small
stores never showed this, because their cache does not turn over.

| Option, with a 1.2 GB heap and a 0.8 GB store budget | Anonymous memory | Live |
|---|---|---|
| An arena for each thread, with `top_pad` for huge pages | 2.3, then 2.7 GB and growing | 0.97 GB |
| **`arena_max=2`** | 1.2 to 1.3 GB; 1.8 GB after scans of 617,000 cold groups | 0.95 and 1.3 GB |

The first would not have fitted the 3.5 GiB limit from which it sized itself. One `System.trim_native_heap` returned 2.9 GB on
the first node, but a periodic trim splits huge pages and leaves the peaks. jemalloc would be a native dependency; it was not
tried. Two arenas cost no throughput that the noise let me see. With up to 64 workers on cold scans, malloc's lock was 2.5% of
the samples.

## A node halted in a bulk load

The WAL passed its limit while RocksDB had stopped writes. The flush request then fails with `TryAgain`, which was treated as a
failed write. The engine now repeats it. RocksDB's log also showed why writes stopped so often: the `default` column family
still allowed two memtables where the others allow three, and flushes are atomic. That change was not timed alone.

## Restart after a crash

The first try took 6.3 s and looked like a pass, but the WAL happened to be at 170 MB. Killed at 335 MB, just before a flush, the
41 GB node needed 12 to 14 s with a cold page cache. In a wall-clock profile, 9.2 s were replay on one thread: 4.4 s of store
writes, 2.1 s of header reads, 1.4 s of protocol and 1.3 s of reading and parsing. The JVM took 1.9 s to commit its initial
heap, and the change history 0.6 s to zero its buffer: a first touch of memory is slow on this virtual machine.

| Change | Seconds to `/ready` | By itself |
|---|---|---|
| None | 11.7, 14.0, 13.8 | |
| Store writes in 4 MiB runs on a second thread (`ReplayWriter`) | 11.1, 13.1, 11.1 | Yes, alternating on copies of one crashed directory |
| And a 256 MB initial heap, without evicting the page cache | 10.0, 9.4, against 12.4, 9.9 | Yes; not kept |
| **`ReplayWriter`, and memtables of 128 MiB instead of 256** | 9.5, 4.8, 5.2 | Not alternated; the WAL peaks at 200 MB |

I expected the second thread to halve the replay. It took it from 9.2 to 5.9 s in the profiles, and the store's writes then set
the pace. Replaying less was the larger gain, and costs about 2% of the CPU per commit. Those runs wrote to only 100,000 groups.

With `mail-write` spread over all of 10 million groups, nearly every replayed commit reads a different header from the device, and three
crashes took 16.7, 18.3 and 19.4 s. In a wall-clock profile, serial header reads were 10 of the first 12 s of replay. Since b61f52d, `ReplayWindow`
holds 4 MiB of batches while 16 threads read their headers into the block cache. The replay itself is unchanged.

| Starts from copies of one crashed directory, cold page cache, six shared vCPUs | Seconds to `/ready` |
|---|---|
| 8599f8c | 24.9, 21.9 |
| Just before the prefetch | 20.3 |
| **With it**, interleaved with those | 13.3, 10.2, 14.1, 9.4, 7.5, 9.6, 10.3 |

That is still over 10 s in four of seven. The replaying thread no longer waits for the disk: half of its time is the second, cached get
of each header, and a third is parsing, both on a cold JVM. The store was written with merges of eight runs
(compaction.md); how much of the 20 s is due to that was not measured.

Since d8cc911 the prefetching threads hand over the replica itself. That would be stale if the replay had dropped its shard meanwhile, so the replay
reads such a shard's groups again. A new crash of the same kind (2.2 GB, killed just before a flush) was started in rotation, on four vCPUs that nothing else used:

| Build | Seconds to `/ready` |
|---|---|
| 8fe124b | 5.9, 8.7, 8.9, 10.7, 9.1 |
| **With the hand-over** | 5.3, 8.1, 7.9, 8.4, 8.9 |
| Without it, with a trained cache | 5.8, 7.2, 7.1 |

It gains 0.6 s in the median pair, and not the half that the profile suggested. Most of the earlier miss was the shared processors. The first round
spent 2.5 to 3.5 s in the kernel and the later ones 6 to 11 s, for the same reads; I take that for the first touch of memory on this virtual machine.
The simulator did not run the prefetch at all until the audit noticed (audit.md).

A failure of `ProcessKillTest` at this point was an older fault. Its writer drops the `DataDirectory` object, and a garbage collection then
closed the lock's channel, which a forced collection reproduced. A node always kept its reference. The class now keeps locked channels reachable.

## What limits `mail` on 10 million cold groups

In a profile of 1.5 million of them under the limit, workers had 55% of the samples: `pread` 17%, and filter partitions 10%, of
which 4% was loading evicted ones. At 16,000 a second the node used
3.2 to 3.5 of its 4 cores in the two intervals that missed the budget, and 2.6 in the one that met it; the disk was shared, and
I did not separate the two causes. A cold group needs two reads in series, its header and then its row. Storing the header
beside the rows would make that one, but changes the format, and was not built.

## Leveled against universal compaction

Two nodes ran at the same time, on two cores each, with a 1.25 GiB limit. Each loaded 330,000 mailboxes with a median of 20
messages, 5.4 GB, and then served `mail` at 5,000 a second for a minute. A build ran on all of those cores meanwhile. The leveled
variant sets `CompactionStyle.LEVEL` and a 32 MiB base level in `createUniversalOptions`. This is one pair of runs, not three.

| | Universal | Leveled |
|---|---|---|
| CPU of the load, and 15 s after it | 235 s | 266 s, and still compacting |
| Written to the disk, WAL included | 18.0 GB | 20.6 GB by then, 21.3 GB in the end |
| CPU of `mail`, in three intervals of 20 s | 17.3, 17.1, 14.2 s | 14.9, 15.2, 13.5 s |
| Transactions per core-second; in budget | 6,178; 99.96% | 6,852; 99.99% |
| Device reads during `mail` | 11.8 MB/s | 8.5 MB/s |

Beyond memory, leveled makes the traffic 11% cheaper and the load at least 13% dearer. The minute of traffic had one flush, so it
leaves out most of leveled's compaction, and three replicas pay for each write where one pays for a read. Universal stays, but
the margin is small, and a deployment that mostly reads cold data might do better with leveled.

[compaction.md](compaction.md) has the same comparison over a hundred flushes, with and without blob files.

## Four times the memory

The first runs of the defined workload had only 3.9 times the memory. The repeat had no memory cgroup of its own, so a script
evicted the store's files from the page cache every second, and added what `fincore` still found there to the resident size. That is
harsher than a limit, which would keep the busy blocks: the node kept 64 to 69% of its in-memory figure, against 85% and more before.

My first try, with `--node-memory 2048` and 8.3 GB of data, reached a ratio of only 3.5, because the process was 2.31 GB resident, 7% over its setting.
With 1400 it was 1.68 GB, 14% over. Both had done a bulk load in the same process.

A later run looked for the excess, with `--node-memory 1400`, native memory tracking, a bulk load of 3 GB and a minute of `mail`. The process had
1,453 MiB, 4% over. The heap had its 630 MiB and the store a budget of 420, which leaves 350 for the rest. The rest was about 165 MiB of the JVM's own
(collector, code, classes), 108 MiB of direct buffers, and 142 MiB that malloc had kept and `System.trim_native_heap` returned. Nothing suggested a leak: that part
shrinks less than the setting does, and a fixed quarter is too little for it at this size. I left the split alone, since every
published figure depends on it and the setting is not a limit.

## Large commits

A 16 MiB commit delayed a small one on another group by 55 to 80 ms, and once by 195 ms. An earlier run on oversubscribed cores
had shown 350 ms. For each such commit the leader spent about 95 ms on its one I/O thread, 12 ms in the WAL and 6 ms on the
event loop. An I/O thread for the bulk lane alone would take the outgoing two thirds of those bytes off the small commits'
path. It was not built.

## Start-up of the command line

| `kopra get`, five runs in rotation | Median | Range |
|---|---|---|
| Before | 2.12 s | 2.02 to 2.42 |
| The JDK parses the PEM files; Netty had initialized Bouncy Castle for that, 1,000 classes from signed jars | 1.83 s | 1.74 to 2.01 |
| And an AOT cache | 0.98 s | 0.88 to 1.06 |

Before the first change, the AOT cache gave only 1.5 s against 2.0, because it cannot hold signed classes; so did
`-XX:+AutoCreateSharedArchive`, which also prints errors about `--enable-native-access` at each start. The cache is tied to the
exact JDK and to the jars' paths, so the release archive cannot carry one. Training takes 7 s and a running cluster, which
would make some user's first command that slow. It is a documented option instead.

## The results published with 0.1.0

That release kept its rows in RocksDB, and used gRPC for every connection.

One node held 10 million small mailboxes and 75,000 large ones, 36 GB in all, on a busy AMD EPYC virtual machine with one
disk. The cluster had one site, so these are the costs of one full replica, and every latency budget is 25 ms. Memory limits
are cgroup limits, which include the page cache. Figures are single runs unless several are given.

```sh
./kopra cluster start --directory /tmp/cluster --sites 1 --node-memory 6144
export KOPRA_CONFIG=/tmp/cluster/client.yaml
./kopra bench mail --groups 10000000 --group-prefix small- --duration 0 --verify-unwritten 0.001
./kopra bench mail --groups 75000 --median-messages 250 --group-prefix large- --duration 0 --verify-unwritten 0.002
./kopra bench mail --groups 10000000 --group-prefix small- --reuse-groups --verify-unwritten 0 --rate 16000
```

### Disk

A message has a 1 KB body that compresses 2:1. The store also holds its index rows and its change record.

| Measure | 10 million small mailboxes | 75,000 large mailboxes |
|---|---|---|
| Message bodies, from the size distribution | 30 GB | 23 GB |
| Store, after a full merge | 20.1 GB; 0.68 for each byte of body | 14.8 GB; 0.64, and 0.70 before the merge |
| Written to the disk for each byte of body | 1.2 to the WAL, 1.2 by the store | 1.1 to the WAL, 2.2 by the store |
| Load time, on 6 cores with the generator | 435 s | 121 s |

The large mailboxes were loaded second, so their merges also rewrote the small ones.

| Rate | Measured |
|---|---|
| A full merge, beside traffic | 29 MB/s on one thread. It rewrites only rows under 512 B, 14% of this store |
| A cold read of a group's header and one row | 114 µs of CPU, 2.1 file reads and 8.5 KB from the device; 31,000 a second on 4 cores |
| [Rebuilding](../docs/membership.md#lost-disks) an empty node, in an idle three-site cluster | 2.3 GB of store in 46 s, or 50 MB/s, with 2.2 cores on that node |

### Memory

Every cache has a fixed bound, so memory follows the settings and not the data. `--node-memory` sizes the heap and the store's
cache, and is not a limit. The JVM itself, direct buffers and what malloc retains take another 400 MiB or more. So after a bulk
load, nodes with 1,400 and 2,048 MiB were 4 to 14% above their setting.

| Measure | Result | Target |
|---|---|---|
| Live heap for each of 10 million idle groups | 1.2 B | 64 B: met |
| The whole process, restarted on this store and idle | 502 MiB resident | |
| Indexes and filters, which the block cache holds as they are used | 6.9 MB for each GB, in a 5.4 GB store | |
| One core and a 3.5 GiB limit; `mail` and `mail-write` offered at 1.3 and 1.8 times what it served | At most 2,066 MiB resident | Not out of memory: met |

### `mail` beyond memory

The node had 4 cores, a 1.2 GB heap and 0.8 GB of `storage_memory_mib`, first with a 16 GiB limit and then with 3.5 GiB. Each
cell has the transactions per server core-second, and the share within budget. The target is half of the in-memory figure.
Intervals lasted 15 to 30 s. The runs on large mailboxes were stopped before their final verification; the other passed it.

| Mailboxes | Their size over the limit | Rate | In memory | Beyond memory |
|---|---|---|---|---|
| Large | 3.9 | 20,000 | 10,011; 99.2% | 11,164; 99.9% |
| Large | 3.9 | 30,000 | 16,071; 99.9% | 14,990; 100% |
| Large | 3.9 | 40,000 | 17,579; 65% | 14,894; 93% |
| Small, alternating three times | 5.3 | 16,000 | 5,536, 7,811, 7,582; 99.1 to 99.8% | 4,599, 5,022, 6,091; 87, 86 and 99.4% |

- **Large mailboxes**, the defined workload, keep 85 to 111% at that ratio, and meet the target at a ratio of 4.5, below. `mail` reads no message bodies, so most of what it needs
  still fits in memory.
- **Small mailboxes** are harder, because most transactions find their group cold and read 10 KB from the device. They keep 66%
  of the figure per core, but missed the latency budget in two of three intervals.

A later run, at 8dbecd3, had 40,000 large mailboxes (8.2 to 8.5 GB), `--node-memory 1400` and 20,000 transactions a second on six
shared vCPUs. Instead of a cgroup limit, the store's files were evicted from the page cache every second. The process and its cached
files peaked at 1.78 to 1.83 GB, so the data was 4.5 to 4.7 times the memory. Three pairs of 30 s intervals alternated, and the last was verified.

| | Transactions per server core-second | In budget |
|---|---|---|
| Sorted runs in the page cache | 12,430, 10,178, 12,292 | 99.92 to 100% |
| Beyond memory | 8,156, 7,043, 7,877: 64 to 69% | 99.53 to 100% |

### Restart

The time from `kopra start` until `/ready`, on 4 cores and with nothing of the store in the page cache.

| After | Seconds | Target |
|---|---|---|
| SIGKILL under `mail-write` on 100,000 of the groups, when the WAL was at its largest | 9.5, 4.8, 5.2 | 10: met |
| The same, on all of 10 million `mail-write` groups (2.2 GB); five starts from one crash, at d8cc911 | 5.3, 8.1, 7.9, 8.4, 8.9 | Met |
| A clean stop, six times, with the page cache as it was | 3.1 to 5.1 | |

The time follows the WAL that must be replayed and the number of groups in it, whose headers are read. Processors that are shared with other work add several seconds. A node that is killed again before its store has
flushed replays more, up to 512 MiB.

### Single operations

The commands are those of [docs/operation-costs.md](../docs/operation-costs.md).
`bench-costs` runs one operation at a time from the home site, whose nearest majority is 40 ms away, and checks the rows
that it reads. Rows are 1 KB and incompressible. The figures are from one run, with all five sites and the client on 6 vCPUs
of a busy AMD EPYC virtual machine, and the large group in the page cache.

Each cell is the median in ms through the blocking client / the asynchronous client / unary gRPC.

| Operation | Samples | 50 KB group | 2 GB group |
|---|---|---|---|
| Get 1 KB | 300 | 0.6 / 0.5 / 1.0 | 1.0 / 0.9 / 0.8 |
| Get 50 rows | 300 | 1.9 / 1.4 / 2.3 | 1.9 / 1.9 / 2.1 |
| Get 500 rows | 300 |  | 8.8 / 8.4 / 8.9 |
| Scan 50 rows | 300 | 1.2 / 1.4 / 1.8 | 1.7 / 1.6 / 1.4 |
| Scan 50 rows in reverse | 300 | 1.0 / 1.3 / 2.0 | 1.7 / 1.5 / 1.5 |
| Scan 500 rows | 300 |  | 5.6 / 5.3 / 6.0 |
| Get 1 MiB | 9 | 4.1 / 2.4 / 3.6 | 3.4 / 3.2 / 4.5 |
| Put 1 KB | 9 | 44 / 44 / 44 | 44 / 44 / 45 |
| Put 10 KB | 9 | 45 / 44 / 44 | 44 / 44 / 45 |
| Put 1 MiB | 9 | 51 / 51 / 50 | 51 / 51 / 52 |
| Delete 50 rows by range | 9 | 45 / 44 / 45 | 44 / 44 / 44 |
| Commit 100,000 rows of 8 B | 3 | 171 / 162 / 117 | 178 / 148 / 127 |
| Commit 16 MiB | 3 | 204 / 177 / 286 | 212 / 201 / 301 |
| Watch: fetch one committed change | 9 | 1.8 / 1.6 / 2.0 | 1.9 / 1.6 / 2.0 |
| Queue: commit a message, and watch its receiver apply it | 9 | 93 / 91 / 92 | 90 / 91 / 91 |

### Large groups and large commits

A 1 KB commit on another group takes 44 ms when nothing else runs.

| Operation | Time | Slowest 1 KB commit on another group meanwhile |
|---|---|---|
| Load 2 GB, in consecutive 4 MB commits | 51 s | 346 ms |
| Page through it in one read-only transaction, while it is written | 18 s | 57 ms |
| Delete it with one range | 44 ms | 45 ms |
| Commit 100,000 rows | See above | 73 to 111 ms |
| Commit 16 MiB | See above | 98 to 125 ms in five of six series, and 239 ms in one |

Groups share a node's I/O thread and its WAL. A 16 MiB commit costs the leader's I/O thread about 100 ms, for TLS and
copying, so keep transactions near 1 MiB where other groups' latency matters.

In another run, on all 32 vCPUs, `kopra group set-placement --home d --full-sites c,d,e` moved the 2 GB group from a, b and c, and it accepted writes
throughout. The new home had the rows after about 80 s (25 MB/s), and the other new site after about 100 s. `bench mail --rate
1000` beside it had 98.5% of its transactions in budget, and a p99 of 16 ms for home reads.

## Single operations on 0.2.0, before and after the pacing of large commits

Two single runs of `bench-costs`, on six vCPUs of a machine whose load average reached 87 to 100 from other work. They were not alternated.
The ranges are of the medians of six series.

| | 4b6b6bc | a601873, which [paces large commits](workload-isolation.md) |
|---|---|---|
| Commit 16 MiB | 193 to 313 ms | 338 to 3,626 ms |
| Commit 100,000 rows | 141 to 314 ms | 320 to 1,032 ms; the slowest 3,534 |
| Slowest commit of another group beside 16 MiB | 61 to 104 ms | 65 to 98 ms |
| Unary get | 44 ms: the benchmark sent no `sent_nanos` | 0.7 to 1.5 ms |

The slowest times equal a commit plus the longest pause, 0.2 s for each MB. Probably the host made the other writes late, so the pause gained
them nothing. It was not repeated on an idle machine.

## Figures from before value separation

These were the manual's figures until release 0.6.0. Those builds kept all values in their leaves, and the data was fresh. [store-writes.md](store-writes.md#results) names the builds.

### Ten million mailboxes

```sh
./kopra cluster start --directory /tmp/cluster --sites 1 --node-memory 4096
export KOPRA_CONFIG=/tmp/cluster/client.yaml KOPRA_CLI_JAVA_OPTIONS=-Xmx16g
./kopra bench mail --groups 10000000 --median-messages 1 --group-prefix s- --duration 0 --verify-unwritten 0.001
./kopra bench mail --groups 600000 --median-messages 1 --group-prefix s- --reuse-groups --rate 20000 --warmup 0 --duration 60
```

The cluster has one site, so these are the costs of one full replica. The node and the generator shared eight cores.

| Measure | Result |
|---|---|
| Load time | 230 s |
| Disk space after the load | 11.1 GiB of pages, 0.7 GiB in RocksDB and 0.5 GiB of WAL |
| Highest resident memory during the load; live heap after it | 3,969 MiB; 99 MiB |
| From `cluster restart` to `/ready` on four cores, after SIGKILL under that traffic and with a cold page cache | 8.1, 4.4 and 6.7 s |

`--node-memory` sizes the heap and the store's cache, and is not a limit. The JVM itself, direct buffers and what malloc retains take
several hundred MiB more than those two, so a small node can exceed its setting.

A restart's time follows the WAL that must be replayed, up to 512 MiB, and the number of groups in it, whose headers are read.

### Beyond memory

```sh
kopra bench mail --rate 40000 --groups 75000 --median-messages 250
```

Five sites had one four-core server each. A server held 7 to 17 GiB of files, or 10 to 24 GiB of rows. Another process took so much memory that the node and the page
cache together had 2.1 to 4.7 GiB: the rows were about 5 times that, and the files 3.3 to 3.8 times.

| | In memory: default settings and mailboxes | Beyond memory |
|---|---|---|
| Transactions per server core-second | 8,204 | 6,285, or 77% |
| In budget: all transactions; writes | 99.89%; 99.46% | 98.92%; 94.25% |

No request failed, and all answers were right. No mailbox had more than a few MB.

### The store alone

The store applies the rows of `kopra-mail`, and serves the reads of a third of the groups. Times are CPU for one commit and its reads on three replicas, cleaning and compaction included.
Where the memory is given, reads bypass the page cache. Each run was paired with one of release 0.1.0, whose figures are in parentheses.

| Data set | µs | KB written for each commit, without the WAL | File bytes for each byte of rows |
|---|---|---|---|
| 150,000 small mailboxes, in memory | 56, 59, 60 (106, 121, 104) | 1.4 (0.7) | 0.84 (0.70) |
| 9,000 mailboxes with 7.8 GiB, in 256 MiB | 85, 100, 101 (129, 131, 156) | 1.5 (0.5 to 0.7) | 0.77 (0.64) |
| One group of 2.4 GiB, in 64 MiB | 88, 105 (71, 69) | 1.4 (0.4) | 0.84 (0.63) |
| As many deletes as deliveries, uniform over all messages, in 24 MiB | 197, 190 (206, 202) | 5.6 (1.2) | 0.85 (0.84) |

The target of 70 µs for the second data set is missed. Message bodies compress 2:1.

### Other key layouts

One node with `--node-memory 1024` shared four cores with a client. It held 4,000 groups with 0.9 to 1.4 GiB of rows. Of 8,000 requests a second, half were commits,
a quarter read one row and a quarter a page of 20. Release 0.1.0 is again in parentheses.

| Layout | Node CPU for each request, µs | File bytes for each byte of rows |
|---|---|---|
| 1 KB rows, appended | 118 (135) | 0.62 (0.57) |
| 40 series of 8-byte values, under 97-byte keys | 114 (134) | 0.32 (0.13) |
| A queue of 200-byte rows, read and deleted at its head | 96 (111) | 0.94, and 0.81 after two idle minutes (0.85) |
| 200-byte rows under random keys, with as many deletes as inserts | 135 (165) | 2.0, and 0.85 after two idle minutes (0.89) |

The excess under traffic is the [garbage of the last two minutes](../docs/storage.md#disk-space). It follows the write rate, and not the size of the data.

### Deletes

| Trial | Result |
|---|---|
| 50 scans a second of a 50-row page, after the 100,000 rows before it were deleted by key, 100 in each commit | The median is 1.04 ms, against 0.98 before. In the first 10 s, 8 of 500 took 10 to 29 ms. The p99 of another group's commits was 5.0 ms, against 3.7 |
| Delete every group of a 628 MiB store | 1 MiB remains after 60 s |
| `kopra node erase-deleted` on five sites, after deleting 80 MiB | 8 s. A marker from the rows was in 54 files before, and in none after |
