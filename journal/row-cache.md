# The row cache, and short jobs

## Problem

A get of a group that nobody had touched for a few seconds cost about 10 us: a descent of the memtable's skip list, then a
filter, an index and a block of one or more sorted runs, nearly all of it out of the processor's cache. In `mail-write` the
get of the root row was 7% of all samples, and the hand-off to a worker and back another 4 to 5%. Most requests of `mail`
start with a get of the account row.

## Options

| Option | Result |
|---|---|
| RocksDB's `row_cache` | Not built. Its key includes the file, so a row that was just written is in the memtable and misses it, and every flush and compaction empties it |
| A few hot rows in the group's header | Not built. It changes the disk format, and the event loop would have to decode every entry's effects to keep them current |
| A hash-indexed write buffer in Java, in place of the skip list | Not built. About 8% by the profile, with the inserts. A pinned read would hold a whole buffer for ten minutes, which RocksDB's snapshots do not |
| A cache of the latest values under the store's snapshots (chosen) | Below |

The cache lies under `StoreSnapshot`, so the protocol does not know of it and no format changes. Only a read adds a row.
A follower, which is seldom read, therefore holds almost nothing, and its leader's rows get all of the memory.

The difficulty is that readers use old snapshots while one thread writes. Each cached row carries the version from which
it is valid. The writer updates cached rows before it publishes a snapshot, and a reader may add a row only if no write has
started since its snapshot. A reader with an older snapshot than the row's version goes to RocksDB.

My first design hashed the whole key. Every replica probes the cache for every key that it writes, which would have been
15 cache misses for each commit, a fifth of the gain. Hashing only the group's prefix puts a transaction's keys in one bucket.
The price is that a group has at most eight cached rows. A group that reads more than that is busy, and RocksDB answers
a warm get in 2.3 us.

## Short jobs

With the cache, a get costs less than the wake-up of a worker. The event loop asks whether a read's rows are cached, and
then runs it itself. It does the same with a small optimistic commit whose id needs no look-up. The result still arrives as
a callback, so the protocol and the simulator see the same order of events as before. A row can be evicted between the
question and the get; the loop then does one get in RocksDB, which costs time and nothing else.

Procedures and scans stay on workers: they run users' code, or read an unbounded amount.

## Results

CPU of a node with the change removed, against its twin in the same run (the method is in speed.md). Two pairs each,
100,000 groups, so nearly every root row is cached.

| Removed | `mail-write` at 20,000 a second | `mail` at 50,000 a second |
|---|---|---|
| Short jobs | +3%, +7% | +1%, +2% |
| Short jobs and the cache | +11%, +13% | +6%, +4% |

The probes cost the applying thread 5 to 10%, which is included. I expected 12% for `mail`. Its remaining gets are of
messages that are flagged, moved or deleted once, which no cache can help, and some worker is woken in every iteration anyway.

Not measured: the hit rate at 40 million groups. By arithmetic, a node with 256 MiB of cache and 6,000 transactions a
second keeps a row for about 140 s, and an ordinary mailbox is used every 190 s.
