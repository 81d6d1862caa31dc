# The return of a site: standby, log stream and shard log

## Problem

A returning site was back in every nearest majority at its first heartbeat, and took all its groups back 2 s later, while most of them lagged.
Each request then caused a repair, and often an election. The entries that it had missed were keys of RocksDB, and each group took a fetch, a reply and
about ten messages to retire them ([catch-up.md](catch-up.md)).

Unless a line says otherwise, each figure below is from one run of `bench outage --outage-site c --median-messages 1` on five four-core machines
with a generator on a sixth. The sets of machines differ, and some lost up to a third of their CPU time to their hosts. Every answer of every run was right.

At 8ee1b01, with 50,000 a second on a million groups and a cut of 159 s, no request failed during the cut and **26,274 failed after the heal**. The
worst 10 s were 46% in budget, and the successor's clients waited up to 10 s. During the cut, inserts of entries and index keys into the memtable's
long skip lists took 8 to 9% of a survivor's CPU time, and RocksDB's flushes and compactions up to 9%.

## Design

Nothing new is needed for safety. The change lists still name every missed accept, and the old repair still works through them. The stream only gets there
first, so it may omit anything, and a timeout may give up on a shard. It relies on two existing rules: a committed entry may be learned from any voter together with
that voter's promise, and a position is stable when a majority of full replicas have reported it durable in one epoch.

| Part | How |
|---|---|
| Standby | One number in the heartbeat: the node lags in the last so many shards. It is set before the node reports itself healthy, and a peer assumes it of a disconnected node. It is void while the other sites are no writable majority |
| Stream | The index of retaining groups is already in shard order. A worker at a peer scans it, reads headers and entries from a snapshot, and compresses a page of up to 128 groups or 256 KiB. That peer's event loop loads no replica |
| Retirement | Before it applies a page, the node asks the other full sites for their stored positions. After its own sync the entries are stable, so they never reach its store. One notice for each page tells the other voters |
| Shard log | Stored entries are rows of one tree for each shard, under keys that start with the WAL sequence. The header lists up to 32 runs, and the pages have files of their own. Cleaning, erasure, the full disk and the simulator needed no change |

Event loop time for each group of three entries, from profiles: 7.7 µs at the returning node to load and apply it, and 3 µs at each peer to retire it, both without the
write-back. A group stays on the loop because its header is cached there; a blind write from a worker would need a second protocol for that cache.

## Options for the stored entries

Only the last was built.

| Option | Verdict |
|---|---|
| RocksDB's blob files | Three lines, but each entry stays a key, in the same skip list |
| A tree for each shard, by group and position | Every insert is random: a fold of 48 KiB would rewrite about 40 leaves |
| A tree for each group, or a row space in its own tree | A root in RocksDB for each group and checkpoint; retirement rewrites every group |
| A chain through the shard log, with one pointer in the header | Reading a long log from its start walks the whole chain, and deleting needs a sweep with a header look-up for each record |
| Deleting the shard log below a low-water mark | A group that keeps 1,024 entries for a lagging replica never lets the mark rise |
| **Runs in the header** | Reads and deletes compute their keys. After 32 runs, a busy group's entries are inserted beside its last run |

A returning node's reads of the shard log are not in file order. They stay within one shard's few megabytes, whose pages the cache holds meanwhile.
After ten minutes, with 7 million entries retained, RocksDB had 270 to 390 MB on each survivor. The page files had 6.8 to 8.1 GB, and 2.7 to 4.2 GB two minutes after the stream.

## Runs, in order

No request failed in any of them. "Paused" means SIGSTOP. The **strict** share counts the site as live from the heal on, so every write to a standby shard misses it from sites a and b. The share
**by shard** keeps the budgets of the outage in those shards (`return_periods`). The generator has no delay to any site, which flatters the redirected clients in both.
Steps were not timed one by one, and no setting was run three times.

| # | Change since the row above | Rate; outage | Groups a second | In budget before the cut; during it | Worst 10 s, strict | Each 10 s, by shard |
|---|---|---|---|---|---|---|
| 1 | Standby, stream and shard log | 50,000; paused 90 s | 5,500 | 94.5; 87.5% | 63% | |
| 2 | A page's query may be five times as late; a wider margin of late writes | 60,000; paused 120 s | 10,000 | 86.3; 88.3% | 59% | 67 to 92% |
| 3 | Clients are redirected; a narrower margin | 60,000; paused 600 s | 6,000, unfinished after 200 s | 98.4; 95.2% | 57% | 61 to 91% |
| 4 | None that matters here | 50,000; partitioned 97 s | 4,300 | 97.4; 97.1% | 82% | **93 to 96%** |
| 5 | Late writes count only above the standby rate, or if a node is overloaded | 60,000; paused 90 s | 16,000; 13,100 with the backlog | 97.5; 94.2% | 68% | 76 to 82% |
| 6 | None | 40,000; killed for 60 s, and its disk proof deleted | 9,000 | 96.8; 98.8% | 81% | 84 to 99% |
| 7 | No needless pushes; 32 runs; own files for the shard log | 60,000; paused 600 s | 15,200: 1.9 million in about 125 s | Void: the generator lost as much CPU time to its host as half of what it used | | |
| 8 | Lists read twice as fast | 60,000; paused 600 s | 13,200: 1.9 million in about 144 s | 94.3; 92.4% | 63% | 67 to 77% |
| 9 | The backlog's step (afb79e2) | 60,000; paused 90 s | 14,300; 12,300 with the backlog | 99.8; 91.9% | 68% | 78 to 96% |

**The two targets compete, now for whole machines and no longer for one event loop.** Run 4 stayed within 5 points of healthy at 4,300 groups a second. At 13,000 or more, the survivors use 2.7 to 3.4 of their four
cores: about 0.5 each for workers and checkpoints, and up to 0.7 for RocksDB's compactions, since each retired group rewrites a header and deletes an index key. I chose the rate, because the strict share
cannot recover before the standby ends. `RepairRate.STANDBY_STEP_COST` is that choice.

## Wrong guesses

- **Forwarding is as good as a redirect.** A forwarded read cost the successor more than a client's, and saturated it in run 2: its clients' median rose to 250 ms. It also kept the returning loop at 0.8 of a core.
- **A standby is always right.** At 4,000 a second on one machine, with a cut of 40 s, it lowered the worst 10 s from 97.9 to 99.0% (three runs of 8ee1b01) to 90.7%. Ending it at once if every peer's loop is below half
  gave 92.9 and 95.9%. Ending the redirect with the leases, not the hand-back, gave 97.6, 97.9 and 98.0%. That is still about half a point worse, and the catch-up takes 6 to 8 s against 3 to 6.
- **Retention is what the survivors pay for.** Run 3's profile showed them reading entries during the cut. One unread change made a live site count as lagging, and the leader then sent it the group's retained log
  with each write. Up to 43% of a leader's writes left the batch path. A leader now pushes nothing while a full site is absent.
- **Six runs are enough.** By my estimate, the busiest hundredth of the groups then rewrote as many bytes of leaves as all groups appended.
- **A limit on the backlog's step is harmless.** A step that reached it counted as idle, so run 8 read 15,000 changes a second and needed over two minutes for a backlog that hid 6,600 groups. It was fixed after that run.

## What is left

- Neither share is within a point of healthy. The strict one cannot be: a read of a lagging group at its home needs 35 ms, and has 25.
- The lists that precede a grant have up to four changes for each group, from every peer. After ten minutes they take about 25 s, and no shard's leadership returns before that. The stream could replace them if a grant
  counted by shard, which would change the lease protocol.
- A group with over four writes during the outage has the successor as its reader. After run 8, about 1,000 reads a second at the home asked a majority and 1,300 requests were forwarded, until elections moved
  those groups: 300 a second for requests, and 800 in the background once the backlog is read. The stream could name them.
- A peer looks up each header in RocksDB, for as much CPU time as reading the entries. A scan would be cheaper where most groups lag.
- After a pause of 8 s at 60,000 a second, the standby lasted 9 s. The rate starts at its floor, and needs 2 s to rise.
- Not measured: five nodes in the returning site, 8 million groups on a node, and a ten-minute partition as opposed to a pause.

## Faulty variants

Seven builds each lacked one clause. The first version of the tests caught three, and the 200 quick seeds two more. `ReturnScenarioTest` and `StoredEntriesTest` now catch all.

| Omitted | Caught by |
|---|---|
| The sync before the node counts itself; a report from every row site; the reported position | The retention check |
| That a source has rows; that the node itself has rows | The same |
| The source's promise | A deposed leader still leads |
| The deletion of a replaced tail | An entry leaks |

The change also exposed a bug of the simulator: its store dropped a request for a flush that needed two checkpoints, so the WAL grew without bound.
