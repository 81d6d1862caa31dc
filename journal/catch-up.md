# Catch-up, snapshots and half-accepted positions

## One work index

Marks, tails, retained entries and outboxes all need attention with no client, and after an outage there are millions of
them. Each is a flag derived from the header. A group whose flag outlives the settle time is written back, which puts a key
in an on-disk index, and a paced scan works through the index. A healthy cluster writes no index keys. In-memory queues with
a spill path were the alternative: two code paths, of which the second runs only in disasters.

## Snapshots with no pinned source

The first sketch pinned a RocksDB snapshot at the source and had the receiver keep every entry committed during the copy. A
2 GB group at 20,000 commits a second would buffer hundreds of MB, and the source's death would restart the copy.

Because effects are idempotent, each chunk can be read at whatever position the source has, from any source. The receiver
waits until it has committed that position, applies the chunk, and re-applies the effects since the previous chunk. The
buffer is one round trip long.

A second wrong sketch let the receiver jump its commit position to the snapshot's. It would then have told witnesses that
the skipped positions were stable, when they might be on only two full replicas. The receiver learns entries up to the
chunk's position instead.

## Retention

A position is stable when a majority of full replicas report it durably applied. Trimming at exactly that point would send a
fourth or fifth full replica to a snapshot after one lost message, so up to 1,024 more entries are kept for it.

## The one run at size

`bench outage` on 10 local nodes, 2.1 million groups, `mail` at 25,000 a second, site c cut off for 600 s, load average about
50. It used **changes to catch-up that are not on main** (`wip` work that was not finished or reviewed), so it bounds what main
does only from above. No violation and no failed transaction outside the cut site. Stall 2.3 s, other groups 0.5 s. The
lagging count peaked at 1.25 million and reached zero 35 s after the heal, about 36,000 groups a second against a target of
45,000. Live traffic was 72% in budget meanwhile, against a target of 99%.

Not done: a run with 2 million lagging groups; 100,000 half-accepted positions on real processes; catch-up by replaying the
source's WAL, for comparison; handing a group back to a home that gets no request for it; skipping scans of an empty work
index, which take about 3% of a healthy node's CPU.
