# Throughput per core

Unless a line says otherwise: `mail-write`, five nodes, the proxy and the generator alone on one 32-vCPU AMD EPYC virtual
machine, 20 to 25 s after a warm-up of 15 to 22 s. Runs that short include about 4% of JIT compilation.

## The baseline, and what was wrong with it

At 40,000 commits a second on 500,000 groups the baseline gave 2,162, 2,160 and 2,790 commits per core-second, with 0 to 5%
in budget: it was past saturation. G1's threads took 10 to 24% of the samples, and 32% in a run on a loaded machine.

I had sized the replica cache to hold every group, expecting a hash look-up to be the cheapest way to a header. Each commit
then stored about five young objects into an old replica at each of five voters, so card refinement and concurrent marking
never stopped. The 15 ms pause goal made it worse. What survives a young collection here is the work in flight, which does
not depend on the interval; G1 missed the goal, shrank the young generation, and copied the same bytes more often.

## Changes

| Change | Result | By itself? |
|---|---|---|
| Idle headers in an off-heap table, replicas evicted about 0.4 s after their last use, accepts and checks dropped as soon as they settle; a fixed young generation and huge pages; the write window | 3,112, 3,225 and 3,554, alternating with the baseline runs above; 48 to 86% in budget; collection fell to 1.2% of the samples | No: three commits timed together. The profile attributes nearly all of it to collection |
| Witnesses left out while the full sites are prompt | 3,459 at 30,000 a second on 300,000 groups (one run, busy host) | Not comparable with the row above. See "All five voters or the nearest majority" |
| Event loop paced at 1 ms, not 2 | 3,493 against 3,459; 98.7% in budget against 84.9% (one run each) | Yes |
| `bytes_per_sync`; headers merged at 10 sorted runs, not 4 | Not timed alone | No |

## G1 or ZGC

28,000 a second on 200,000 groups, alternating.

| Collector | Commits per core-second | In budget | p99.9 ms |
|---|---|---|---|
| G1, fixed young generation, huge pages | 3,583, 3,740, 3,819 | 99.06, 99.03, 99.02% | 92.7, 94.2, 94.2 |
| ZGC | 3,453, 3,652, 3,698 | 99.57, 99.65, 99.81% | 89.6, 88.1, 87.0 |

G1 paused for about 16 ms every 2.5 s. A commit needs three nodes and has 25 ms of slack, so those pauses alone use up the 1%.
I expected ZGC to cost 10%, for its barriers and uncompressed pointers; it costs 3%. I made ZGC the default everywhere,
then took that back when a first comparison on two-core virtual machines favoured G1; a later one was a tie (scale.md). ZGC is the default from
four processors up.

## All five voters or the nearest majority

The default full sites are the home's nearest majority. A witness's copy of an entry is then never needed: it arrives after
the commit, and is deleted 200 ms later. So the leader sends an entry to the full sites alone, and to the witnesses only if a
full site is suspected, full or late, if a witness is nearer than a full site, if the entry changes the placement, or in a new
ballot. A hedge includes them after the longest round trip plus 50 ms, and marks the slow site late for a second, so that a
failure costs that delay only to the entries in flight. A witness that was left out skips to the stable position in the same
`Accept`, with no extra round trip.

It removes two fifths of the entry bytes, WAL records and header writes. It costs: a pause at a full replica is no longer
hidden by the fourth-nearest site (which was inside the budget only for homes c and e); a witness's position stays behind for
good; and a watch at a witness site is forwarded.

My first idea was to report the skipped witnesses as holding the entry. That would also have covered earlier accepts in the
change list, including one that removed such a site as a reader and that it had missed: a stale read. Each accept carries
its own list of skipped sites instead.

## Where the time goes

About 275 us for each commit, summed over five nodes, from `itimer` profiles of one node. The shares moved by several points
between runs.

| Threads | Share | us | Roofline us | What |
|---|---|---|---|---|
| Store apply | 17% | 47 | 12 | 18 keys: on each of three replicas, four rows, a transaction id and a header |
| Flush and compaction | 17% | 47 | 56 | The same keys; 4 to 5 us for each in all |
| Event loop | 22% | 60 | not counted | About 17 messages and 9 records; cache misses on the group's state; no method above 4% |
| Network | 19% | 52 | 25 | TLS, protobuf and socket calls |
| Workers | 13% | 36 | 10 | One cold get of about 10 us, evaluation, thread wake-ups |
| WAL | 6% | 17 | 24 | |
| JIT and collector | 6% | 16 | | |

A commit allocates 33 KB over all nodes, with no site above 9%. The roofline of 130 us assumed 4 keys for each replica, no
protocol logic, and two otherwise idle cores for each process. The same machine spends 170 us on a commit in the load
generator, which does far less, so memory latency under a full load inflates every row.

## What would close the gap

The target of 166 us is missed, and no local change is left that is worth over 3%. The structural ones, none built:

- Fewer RocksDB keys. Keeping the latest transaction id and a group's few small hot rows in its header would save a third of
  the keys and the cold get. The id saves nothing in this benchmark, which rewrites each group within the deduplication window.
- A hand-written codec for the five frequent peer messages, with no builders: perhaps 25 us.
- Skipping `Prepare` after a restart, and taking over active groups in the background. These cut latency after a failure,
  not CPU, and need a model check first.
