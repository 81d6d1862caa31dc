# Data beyond memory

[docs/large-data.md](../docs/large-data.md) has the figures. This is what the first runs on a large store exposed. The machine's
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
