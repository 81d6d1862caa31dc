# Keeping heavy requests from delaying other groups

## Problem

On d36893c, 128 concurrent scans of 100,000 tiny rows made a majority exit: the budget counted encoded bytes, after a page was built, and a row's
objects take over ten times that. Disconnected clients kept all 4,096 read-only transactions for ten minutes. Large commits and blocking
procedures put other groups over budget.

## Memory

| Option | Verdict |
|---|---|
| Reserve by a scan's row limit | `scanRows(range, Integer.MAX_VALUE)` on ten rows would wait behind real scans |
| Count as rows are read, and refuse at the limit | All 128 do most of their work, fail, and retry |
| Start small; past 256 KiB take a permit for a large job, or else restart in a queue (chosen) | An uncontended large read wastes nothing, and a contended one at most 256 KiB |

Only the last was built. The queues are in the protocol and not in the worker pool, so the simulator runs them, and a permit lasts until the response is sent.
Replica loads, catch-up and scrubbing have no such queue: their own limits bound them.

A read-only transaction is not released at once when its connection closes, because the client reconnects or fails over in the middle of one. It gets
30 s, and is evicted first. A connection gets a quarter of what is free, so about 30 connections can still take all.

## Latency

I expected worker threads to be the cause. That held only for blocking procedures: the pool counted sleeping workers against its limit of 64.
Flight recordings showed that the rest was mostly garbage collection, and then the WAL.

The share of `mail` in budget, in one 12 s run each, at 1,000 a second, with `--node-memory 3072`. The machine had a load average of 20 to 70 on 32 cores, and the heavy
requests shared the generator's process, so these only located the causes:

| Beside | d36893c | With permits and the pool's fix | Longest pause | Cause and change | Longest pause after it |
|---|---|---|---|---|---|
| `blocking-calls` | 88.0% | 99.5% | 38 ms | | |
| `batches` | 99.9% | 99.6% | 75 ms | | |
| `broadcasts` | 99.8% | 99.7% | 35 ms | | |
| `scans` | 7.6%; no majority | 92.4% | 197 ms | A page's rows were alive together. They are now encoded in slices of 1,000 | 31 ms |
| `imports` | 62.9% | 74.0% | 311 ms | A commit's mutations were alive until its response. They now stay encoded | 468 ms, in 7 collections instead of 44 |
| `attachments` | 81.2% | 83.2% | 125 ms | The loop copied each entry twice for each follower and the WAL. It now shares the array | 110 ms, in 33 instead of 94 |

The encoded mutations alone did not help (70.0%): the RocksDB store still decoded each entry whole. The group store has replaced that code.

Then on a quiet 32-core machine, with the group store: `DURATION=11 kopra-bench/isolation`, `mail` at 2,000 a second, three runs each. No request failed.
The two `attachments` rows were run alternately.

| Beside | In budget | Heavy requests a second |
|---|---|---|
| `blocking-calls` | 100, 100, 99.97% | 621 |
| `batches` | 100, 100, 100% | 85 to 86 |
| `scans` | 99.97, 100, 100% | 31, 76, 74 |
| `imports`, not paced | 97.13, 99.27, 99.42% | 22 to 23 |
| `attachments`, not paced | 85.67, 87.28, 77.84% | 5.4 to 6.2 |
| `attachments`, paced | 99.88, 99.95, 99.86% | 1.1 to 1.2 |

## Pacing

Every group shares one WAL, and an entry is one record, so small entries wait for the sync of a 16 MiB one. Splitting an entry across syncs would
remove that, but changes the WAL's format and recovery, and was not built. Instead a leader runs one bulk write at a time, and starts the next when at
most 2% of its writes since the last one were late. The pause is at most 0.2 s for each MB, and there is none without other writes.

That is a real cost: beside live traffic, 16 MiB commits get a fifth of their former rate. Commits under 6 MiB are not paced.

Because one run of `imports` missed 99%, commits of about 50,000 mutations or more are paced too. That was measured once, on the busy machine: 99.73% in budget, with 1.9
imports a second. d36893c did 5.8 there. `batches` shows that smaller commits load more rows than that, and delay nobody. `broadcasts` kept 99.66% in the same run.

## What remains

- A procedure or conditional write with 100,000 mutations still holds them as objects, and is not paced unless its request is large.
- A long page that is forwarded is decoded at the client's node.
- Nothing here was measured on four-core machines or near the peak rate.

## Read-only transactions of one certificate

With a quarter of the free slots for each connection, about 30 connections took all 4,096. Evicting the largest holder's pins would fail transactions that were admitted. A plain quota for each
certificate would not protect the processes that share one. So a certificate gets three quarters, and the first four pins of each connection may take it to seven eighths.

On real processes, 40 connections asked for 6,000 and got 3,148. Another certificate then got all of its 100, and a new connection with the same one got 4. After the 40 had closed, one connection got 1,000.
