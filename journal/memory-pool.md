# One memory pool

**Problem.** [Each stage had its own budget](memory-bounds.md), mostly B, a tenth of the heap. Those that count bytes added up to 17 B, and the frames for peers had no total.
With five sites that lead writes of 15 MB over slow links, [a small heap ran out](bugs/budgets_exceed_small_heap.md).

## Design

`MemoryPool` is a tree: a total of 5 B, three categories, and 18 accounts. An account keeps its old budget as its maximum. Its limit is what the others leave, but at least a reserve of a sixteenth.
The stages keep their own reactions: they refuse, wait or evict.

| Question | Choice | Rejected, by reasoning |
|---|---|---|
| How is the total divided? | On demand | Fixed shares that add up: at the smallest heap each would be below one entry |
| Can a stage wait for another? | No. An empty account admits one item, so its own releases wake its waiters | One queue for all: decoding needs memory that only decoding frees |
| Is an entry counted once? | No: in its call, its tail, its batch, the redo window and each link. The pool errs towards refusing | Reference counts on shared bytes, which would be on every request's path |
| Do small requests shrink? | No. They keep the maximum, and only count | One limit for both: a single call of 15 MB would exceed a shrunken limit, and stop all small ones |
| Do batches and unsent frames shrink? | No. They hold what was already admitted, so they overdraw the pool, and the admitting accounts shrink | Dropping frames for the pool's sake, which frees nothing while their tails remain |
| What limits the frames of all links? | 2.5 B. The last quarter is for connected links without a backlog | An earlier study found no safe limit, because paused peers could hold it. Those have a backlog or no connection, so they cannot take that quarter. Nor can [links that were slow lately](bugs/slow_links_fill_frame_budget.md) |

A first version had reserves of an eighth. Its unit tests showed that these took half of the pool, and that a full redo window then kept a leader from its old budget.

## What it bounds

Accounts that keep their limits sum to at most the total, which `MemoryPoolTest` checks. The true bound is higher: each account can exceed its limit by one item of up to 24 MiB, and the four that
do not shrink (small calls, small tails, batches, frames) can reach 6.5 B together. So at the smallest heaps the pool is a strong reduction and no proof.

These are outside the pool, in the other half of the heap: the permits of worker jobs, the allocations of procedures, backup tasks, the server's queue of undecoded requests and unsent responses, cached replicas, and the pages of `LogStream`.
The first four are used by several threads, and the accounts belong to the event loop. The pool added about 300 lines, where a design review had expected it to remove 800: the logic of each stage is its reaction, not its counter.

## Measurements

Five nodes, a proxy and the client shared two cores of a busy machine, so the commit counts are mostly noise. Each site leads three streams of 15 MB writes, one of small writes and one of scans,
over links of 10 MB/s for 50 or 60 s. The builds alternated. "Before" also lacks other changes of the same day. The size is the most that was live after a full collection, at any node.

| Heap | | Live, MiB | Nodes that exited | Large commits | Small commits |
|---|---|---|---|---|---|
| 280 MiB | Before | 210 | 0 | 20 | 241 |
| | Pool | 182 | 0 | 19 | 131 |
| 220 MiB | Before | 203, 166, 189 | 2, 0, 0 | 7, 8, 11 | 101, 90, 109 |
| | Pool | 174, 166, 166 | 0, 0, 0 | 16, 6, 4 | 133, 95, 81 |
| 345 MiB, one site writes for 20 s, no limit on links | Before | 112, 96 | 0 | 22, 26 | 65, 96 |
| | Pool | 101, 97 | 0 | 29, 17 | 97, 56 |

These runs cannot show a change in throughput. A small request adds to one account's counter twice, and to its two parents only above the reserve; that cost was not measured.

In one simulator run of ten, every pool is overdrawn throughout. About 175 such seeds passed the checks of progress, and none needed a change.
