# Backups that the nodes write

## Problem

One process pulled every group, mostly across the WAN, into one uncompressed file. Restoring one mailbox read that file twice. For 60 TB, both
extrapolate to days or weeks.

## Options

Only the chosen options were built; the others were rejected by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| What a node reads | The `export_group` query, through an ordinary client of its own port. The module knows no row layout, and gets retries, forwarding and admission for free | Store files: tied to one format and shard map. The catch-up transfer: it sends current rows, not those of a cut |
| Who divides the work | The command lists a run of shards at a majority, and sends each group to its home | One node for each shard: it lacks the rows of two groups in five, and leads one in five. Each node picks the groups whose home it is: replicas that disagree during a move skip a group |
| Objects | Packs of 4 MiB, one Zstandard frame for each chunk, and an index for each run of shards | An object for each group: 40 million requests. An object for each shard: needs multipart uploads, and restarts from nothing |
| Changes | A group is unchanged if no listed log is longer than its copy. That needs no read of the group | Changed rows: needs a log of hours, or chunk boundaries that depend on content. So one new mail copies its whole mailbox |
| Resuming | An index is written when its shards are done, and the cut is durable | Progress on the nodes |
| One file | The same objects in a ZIP file. A file of format 1 is converted to one | A second reader and restorer |
| S3 client | The AWS SDK on `HttpURLConnection`, with explicit endpoint and credentials | Its Netty client: another user of the node's Netty version |

The SDK and Zstandard add 19 MB to a 71 MB distribution.

The command handles all group ids and indexes, about 100 bytes for each group, and up to 256 partitions at once. That is the next limit for 40 million
groups, and it was not measured.

## Measurements

The setup is that of docs/backup.md. Three alternating runs on a quiet machine; the new code is 2fd52a5, before the group store.

| Command | d36893c | New | Nodes' CPU, new |
|---|---|---|---|
| Full backup to a file | 14.8, 13.6, 12.3 s; 1.44 GB | 10.2, 11.1, 10.4 s; 0.88 GB | 29, 33, 30 s (d36893c: 33, 29, 27 s) |
| To a directory, first | | 6.6, 7.1, 6.6 s | 44, 46, 43 s |
| To a directory, second | | 6.4, 6.4, 5.9 s | 29, 29, 28 s |
| To S3, second | | 8.0, 7.3, 7.7 s | 36, 32, 33 s |
| Nothing changed | | 3.8, 3.5, 3.5 s | 1.9, 1.5, 1.9 s |
| One mailbox from a file | 4.6, 4.5, 3.8 s | 2.7, 2.9, 2.5 s | |

The target of 100 MB/s for each node is not shown by these runs. From start to end, each of the five nodes wrote 45 to 49 MB/s, because 3.5 s go to
starting the JVM, changing the map and listing twice. Less that time it is 99 to 120 MB/s, which is a difference of two short timings. A cluster of one node,
on the group store and a busy machine, took 19.0 s for the same data and then 12.8 s (112 MB/s); at the default limit it took 16.3 s. Those are single runs.
Growth with the node count beyond five was not measured.

The first version opened a client and a repository for each task. A profile showed key derivation and shard map decoding beside the compression. Sharing
them lowered the nodes' CPU time for a backup from 50 to 31 s (single runs on a busy machine, with a new transport in between). Compression and writing packs are
now about a third of it; the rest is the scan, two passes of TLS, collection and compilation. Reading without the loopback connection would be the next step.

Live writes suffer during a backup: 95.2 to 98.0% in budget, against 99.2 to 100%. The five nodes share one disk and 32 cores, and the runs with a backup had a
shorter warm-up (6 s, against 10 s), so the cause is not isolated. The rate is fixed; it does not follow live latency as catch-up does.

# Reading the store, and sharing chunks

That version had three limits: 50 MB for each core-second, a changed group copied whole, and every listing passing through the command.

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| What a node reads | A current read without contents, which keeps the cut's rules, and then its own store on a backup thread, past the cache. A node without the rows still uses the query | Compressing in the query: every byte still passes the loop and TLS twice |
| Chunk ends | Before a row whose key's hash is below its size, modulo 64 KiB, after at least 16 KiB. Smaller chunks lengthen the list that a changed group rewrites | The earlier backup's ends: they fragment after deletes. A rolling hash: a pass over all values |
| Finding unchanged chunks | A keyed hash of the leaf addresses and the newer rows of the range, which reads only inner pages and deltas. If it differs, the SHA-256 of the content | The digest alone: writes little, but reads every changed mailbox whole. Changed ranges in the group's state: a cost on every commit |
| The key of that hash | Random for each process, since a rolled-back disk reuses addresses. So a restart, like cleaning, costs a read but no write | An identity of the store that survives restarts |
| The index | A constant size for each group, with the chunk list in a pack, and about 20,000 groups for each index. Partitions are powers of two, so they can split between backups | Chunk lists in the index: 0.1% of 60 TB in every backup |
| Who lists | A voter of the partition, which sends tasks to the homes and writes the index | |

Every page of a listing also wrote back all changed replicas. A backup's listings now share one write-back for each map.

One node on a busy 32-core machine, with MinIO, single runs unless there are three figures:

| Case | Result |
|---|---|
| A 2 GB group: full; after one new row | 1,019 MB in 32 s; 1.2 MB, nearly all of it the list, in 5.7, 5.0 and 5.2 s |
| Restoring it | 40 s; every row was compared |
| 640,000 groups in 64 shards, as dense as 40 million in 4,096: full; after 1% changed | 93 s; 8.6 s and 5.7 MB. The command took 10 s of CPU for either, and an index has 14 bytes for each group |
| Restoring one of them | 5.0, 4.6, 4.3 s |
| `verify`, which makes one request for each small group | 110 s |

Five machines that wrote to one in-memory S3 stand-in reached 57, 71 and 75 MB/s each, where that machine received up to 187 MB/s. So docs/backup.md
measures with a stand-in on each machine. [bulk-transfer.md](bulk-transfer.md) has the pacing.

Without deleted ranges in the hash, `RangeVersionTest` and `BackupRepositoryTest` both fail. On five sites, a node was killed during a backup while rows were
overwritten. That backup, and an incremental one under overwrites, each restored every row as it was at the cut.

Not done: 40 million groups themselves. `restore --all`, `verify` and `delete` still read every index in the command, and `delete` holds every pack name.
