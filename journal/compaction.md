# Compaction, and what else a stored key costs

This is the store of release 0.1.0. [group-store.md](group-store.md) supersedes it.

## Problem

The store was 38% of the busiest node under `mail-write`: 19% applying, 10% flushing, 9% compacting, and more compacting as a run
goes on. The aim was to halve that. **It fell by 9, 14 and 15% in three pairs of `mail-write`, and by 15% in one of `mail` with its reads.**

## Method

`RowStoreBenchmark` now has the keys of a real replica (`NodeTraffic`): four rows, a transaction id and a later header for
`mail-write`; for `mail`, its mix of puts and deletes, and the leader's checked gets and scans for a third of the groups. Groups,
transactions and the memtable are a quarter of a five-minute run, so the number of flushes is the same: `mail-write 250000 2000000 400 460`
and `mail 150000 1200000 400 460`, with 32 MiB memtables. Three variants ran at a time on 6 vCPUs of a machine whose load average
was 25 to 55, so only variants that ran together compare, and compaction varies by 15% with where a run ends between large merges.
Figures are us of CPU for each transaction that the replica applies. The switches are in 423dc33.

## How many runs to merge

RocksDB's log showed 10 million keys flushed and 30 million read by compactions, at 1.1 us each. I had assumed that
`min_merge_width=4` means tiers of four. It does not. The picker adds the next older run whenever that is at most 1.2 times the *sum*
so far, so four new runs take the previous merge with them, and then the one before it.

| Width, size ratio | Million rows compacted, `mail-write` | Compaction | `mail`: compaction | Gets and scans |
|---|---|---|---|---|
| 4, 20% (before) | 31.7, 29.4 | 14.8 to 20.0 | 12.2 | 12.3 |
| 8, 20%, starting at 8 runs | 24.0 | 14.6 | | |
| 6, 100% | 36.2 | 21.5 | | |
| **8, 0%** | 20.0, 24.3, 21.4 | 12.4, 12.7, 13.5 | 8.9 | 12.4 |
| 8, 0%, starting at 12 runs | 21.3 | 10.7 | 9.9 | 13.9 |
| 8, 100%, `kCompactionStopStyleSimilarSize` | 16.1 | 10.5 | | |

Several of these runs also merged the headers later, which is worth at most 1 us and was not kept.
The last row is true tiering, and compacted the fewest rows. Before choosing it I wrote a model of the picker, from its source, and ran it for
stores that a benchmark here cannot reach. It gave 2.6 to 3.0 rewrites for the old settings, where 3.0 were measured.

| Modelled rewrites of a byte / mean runs | 95 flushes | 300 more on 300 | 5,000 more on 5,000 | 1,000 on 1,000, of uneven sizes |
|---|---|---|---|---|
| 4, 20% | 2.6 / 3.8 | 4.3 / 5.3 | 5.9 / 7.3 | 3.7 / 6.9 |
| **8, 0%** | 1.9 / 5.9 | 2.5 / 7.9 | 4.0 / 10.6 | 3.0 / 9.2 |
| 8, 100%, similar sizes | 1.8 / 5.8 | 1.8 / 9.7 | 3.6 / 14.5 | **49** / 27 |

A run that resembles neither neighbour is never merged. Such runs accumulate up to `max_read_amp`, and RocksDB's last resort then
merges the newest runs again after every few flushes. Restarts and changing traffic make flushes uneven, so the benchmark's winner
would have failed in production. A policy of our own through `compactFiles` would avoid that, for about 2 us; it needs threads,
cancellation and full-disk handling that RocksDB now provides, and was not built.

**The cost** is two to four more runs for a read. In memory that is within the noise. With almost no cache (below), gets and scans cost
10% more, and the store 6% more in all. Three replicas pay for a merge and one for a read, and those shares are in both figures.

With this and the range cache, a node with one core and `--node-memory 3072`, offered `mail` at 1.8 times what it served, peaked at
1,501 MiB resident and passed verification.

## Leveled or universal, with and without separated values

Each variant ran beside the chosen one, whose own total in that run is in parentheses. "No cache" is `mail 150000 400000 400 32` with 8 MiB
memtables, and the store's files evicted from the page cache every second: 400 MB of data on 32 MiB.

| Variant | `mail-write`: total | KB written | `mail`: total | Gets and scans | No cache: total | Gets and scans |
|---|---|---|---|---|---|---|
| **Universal, blob files** | 35.3, 39.4 | 1.9 | 44.1, 41.8 | 12.8, 12.5 | 141, 142 | 110, 106 |
| The same, merging four | 43.5 (39.4), before the faster sort | 2.0 | 45.4 (41.1) | 12.3 | 133 (141) | 100 |
| Leveled, blob files | 49.4 (35.3) | 2.5 | 49.4 (44.1) | 12.0 | 146 (141) | 88 |
| Universal, values inline | 34.4 (35.3) | 3.3 | 46.5 (44.1) | 15.7 | 178 (142) | 142 |
| Leveled, values inline | 56.4 (39.4) | 6.3 | 48.8 (41.8) | 13.0 | 186 (142) | 115 |

Leveled reads are 20% cheaper without a cache, and its compaction takes all of that back. Inline values tie on `mail-write`, because a
blob costs what two rewrites do, but write 74% more, and make cold reads a third dearer by spreading a group's small rows over more blocks.

## Other attempts

| Change | Result | Kept |
|---|---|---|
| Sort a write by four key bytes as numbers, then each group's keys as arrays | Apply 15.0 to 13.4, 14.6 to 13.1, 13.8 to 13.3 | Yes |
| Writes of 20,000 or 80,000 transactions, not 400, as a stand-in for a sorted buffer of our own before the skip list | Apply 14.6 to 12.5 and flush 10.4 to 9.5; apply 14.5 to 18.7 with the full-size memtable, where the Java side leaves the processor's cache | No |
| `enable_blob_direct_write` | Apply 14 to 22, flush 10 to 5. Its saving in compaction comes from flushing less often, which the restart limit forbids | No |
| No compression at all | About -3 of 42 on incompressible data. Mail compresses 2:1 | No |
| Prefix filters only, and merges at 400% of the oldest run | Nothing | No |
| Unpartitioned indexes and filters | Gets 8.5 to 6.3, scans 10.9 to 9.1. Ruinous once they outgrow the cache (row-store.md) | No |
| Interpolation search in indexes; 16 KiB filter partitions | Gets -6% and -10% in one run each; interpolation gained nothing in a second | No |
| 4 KiB blocks with a hash index; 16 KiB blocks | Nothing | No |

Rejected by arithmetic, and not built:

- **Transaction ids in a column family that is hardly compacted** saves about 3 us of merging, and adds a third descent of a skip list,
  about 2.5 us. One record for each batch or time bucket cannot be copied or deleted by group, which snapshots and the floor need.
- **Several ids in the group's state, stored as one row,** saves three quarters of one key in six. It changes the replicated state: in a
  rolling upgrade an old leader would not see those ids, and would execute a resend twice.
- **A vector memtable** sorts itself for every read. **Ingested files** cannot refer to blob files, and the Java binding ingests one
  column family at a time, which loses the atomic prefix.

## What limits it

On these busy vCPUs a `mail-write` transaction still costs a replica about 37 us:

| Part | us | Why it stays |
|---|---|---|
| Two skip-list descents, six inserts | 8 | Dependent cache misses |
| Decoding, sorting, encoding, the row cache | 5 | A hand-written decoder might save 1 |
| The blob: checksum, LZ4, page cache | 5 | The published RocksDB library has no CRC32C or AVX instructions, and clears a 16 KB table for each LZ4 call |
| Flushing six keys | 5 | |
| Compacting them about twice | 12 | 1 us for each key and pass, spread over many small functions |

No option changes the cost of a key, and each key belongs to the workload or to a guarantee. The remaining factor of two or three needs a store
whose unit is a group's block of rows and not a key: a hash-indexed buffer, and runs that are merged a group at a time. I estimate 12 us for it.
It would replace RocksDB's recovery, space reclamation and damage detection, and a node whose disk is three quarters full could not
convert its data. I did not build it.
