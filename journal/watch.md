# Watch

## Problem

A watch must stream a group's changes without gaps from any site, but the log is trimmed as soon as it is stable, which
is within a second. A node has millions of groups and may have 100,000 watches, nearly all idle. Groups without a watcher
must pay almost nothing.

## Where the history is

| Option | Why not |
|---|---|
| Retain log entries for a time | Most entries now never reach the store; all of them would |
| Keep changes only for groups that have a watcher | A watch that fails over to another site finds no history there |
| One ring buffer per node, off the heap (chosen) | The history is short under heavy load: 256 MiB at 100 MB/s is under 3 s. It is empty after a restart, so the client tries the other sites |

These were compared by reasoning. Each commit copies its effects to the ring, with the offset of the group's previous
record. With 100,000 groups and 1.3 KB entries that takes 346, 381 and 354 ns. The group keeps only its latest offset.

That offset is stored in the group's header, so it can come from an earlier process and point into the middle of some
user's value. Checking the group and position there is not enough, because a value can imitate a record. Offsets
therefore start at a random 62-bit number in each process, which puts an old offset outside the buffer.

## Catching up on a hot group

Records are linked backward, so a watcher far behind must walk the whole chain for each page, on the event loop. Each
record therefore also points to the last record whose position is a multiple of 256.

| One page of 1,024 changes, 1.3 million positions behind | ms |
|---|---|
| Previous-record links only | 23.9, 23.2, 23.1 |
| With the checkpoint links | 1.18, 0.87, 0.75 |

## Idle watches

The node's table of pending calls is visited on every tick and counts against the admission budget, so a waiting watch
leaves it. The registry keys watches by group id, with no reference to the replica, and orders them by deadline. It
visits all of them only while some shard lacks a majority.

The first wiring checked all watches of a group for gaps whenever one was added. With 3,000 watchers of one calendar
that is quadratic for each commit, as they all poll again. It was found by reading the code, before it ran.

`bench watch` with 100,000 watches on one node and 100 commits a second, on a loaded machine: 197 bytes of heap per
watch by the benchmark's measure (223 for the registry alone, without compact object headers), and notifications at
p99 0.2 ms, at most 4.2 ms. With the watchers' node killed and restarted, no change was lost or repeated.

## Gaps

A waiting watch receives the entry itself, so an entry that is too large for the ring does not end it. Everything else
that hides a position ends the watch with `POSITION_TOO_OLD`: an overwritten record, a skip, a snapshot, a restore.

A replica that is behind could answer "no change" forever. If it has a mark above the watched position, or lacks the
leases that would tell it so, the watch waits one lease duration at most and then fails with `UNAVAILABLE`, and the
client moves to another site.

## Uploads

One 25 MB attachment pushed 103 MB to three watchers, and another user's upload overwrote the ring and ended a watch. The first needed
a key range and a mode with positions only. For the second, these were compared by reasoning:

| Option | Why not |
|---|---|
| Keep no large entry | A watch polls again after each response, so it would miss the second chunk of every upload |
| A second ring for all large entries | An upload still evicts another user's 100 KB message |
| Keep only keys, and read large values from the rows | Immune to uploads, but a watch becomes an asynchronous store read, and a large value that is overwritten at once is lost |
| A quota for each group in the main ring, and an overflow ring past it (chosen) | The main ring shrinks by a quarter. Two groups that are both past their quota still evict each other's values |

Entries of up to 4 KiB are exempt from the quota. Otherwise a busy calendar would pass it in seconds and share the overflow ring with uploads.
An overflow entry leaves its keys in the main ring, so a watch of another range passes it after the values are gone.

On a local three-site cluster, during one upload of 100 MiB:

| Watch | Bytes of changes |
|---|---|
| Unfiltered | 104,869,046 |
| Range without the chunks | 55 |
| Positions only | 318 |

After the upload, another group's earlier 100 KB write was still retained, and a new range watch from position 0 reached the end.
