# The cost of retiring an entry, and why the budget is lost at 0.7 core

## Problem

The event loop of site c, a full replica of every group, limits a cluster with one node per site (speed.md). Eight of a commit's
13 messages and six of its nine WAL records only record that its entry is committed, applied and stable. And the budget was lost
when that loop still had a quarter of its time free.

## Method

- **Quiet runs:** `mail` at 150,000 a second on 300,000 groups, 12 to 14 s after a warm-up, alone on the 32-vCPU machine. One run for
  each row. The host's speed drifted by 4% between runs, and once by 12%.
- **Twins** (speed.md) on 6 shared vCPUs: `mail-write` at 5,000 a second for 23 s. The loop was paced at 4 to 6 ms, so that an iteration
  carries about as much as under high load. The two figures are the change in the loop's CPU in each pair of sites. Equal builds differed by
  -1.9% and +4.5% in one run and by +1.6% and +0.9% in another, so a single change of 3% cannot be seen.

## Why the budget is lost

At 879dd19 the misses were nearly all uncontended writes: 5% of them, against 0.1% of the reads at the home. A write has 25 ms
beyond its round trip, and the median one already spent 11, waiting for and in five or six iterations. A young collection paused site c
for 13 to 26 ms every 2 s, and every commit needs site c. So each pause cost the writes in flight their budget, and at 0.76 core the
backlog takes three times the pause to drain. It was not the disk (a sync took 0.6 ms), nor the generator's own pauses.

One pause of 14.7 ms copied 41 MB. Half was one collection old: the replicas that stayed for 0.4 to 0.6 s after their last use, their
overdue checks, their entries in the recent change list, and the log entries in flight. Most of the rest was older than two collections.

The periodic tick was the other lump: 3 to 5% of the loop's samples, which at site c is about 5 ms every 200 ms.

## Kept: a cold replica leaves when its write is stable (ff14340)

`Settled` is the last message about a write. The replica's overdue check and its listing now end there, and a *cold* replica is written
back with the same batch. `TicketQueue` lets the three queues drop an element without a later visit to it.

A replica is cold if its stored header was over 1 to 2 s old when it was loaded. A busy group is therefore evicted early at most once. Two
rules that I considered first, "the cache is above its idle limit" and "many replicas are being loaded", both feed on their own effect: the
first switches itself off, and the second would reload a small working set for ever. A group with a second reader or a promoted witness is left
alone, because the leader removes those by hints that an eviction loses.

| Quiet run | Per core-second | In budget | Write less Q, p50 / p99 ms | Loop of c | Collector, all nodes | Pauses at c, mean / max ms |
|---|---|---|---|---|---|---|
| 879dd19 | 13,672 | 98.85% | 10.9 / 35.6 | 0.76 | 0.13 core | 18 / 26 |
| 879dd19, two earlier runs | 13,489; 13,334 | 99.09; 99.07% | | 0.76 | 0.11 | 15 / 22 |
| Early eviction | 13,588 | 99.19% | 11.5 / 29.8 | 0.81 | 0.07 | 10 / 12 |

It shortens the pauses and gains no CPU. Among twins the loop changed by -1.3% and +0.1%, and the applying thread by +5%, since groups that
the idle limit used to keep now write a header; the tick fell from 2.8% to 1.8% of the loop in `mail`. In the quiet run the loop cost 2 to 5%
more, probably because a burst's first write now evicts its group once.

**A wrong guess:** I counted about ten visits to a follower's replica for each write, most of them cache misses, and expected the removal of
four to save several percent. It saved nothing measurable, like the prefetching in speed.md.

The second change that was kept is the order within an iteration ([event-loop.md](event-loop.md#the-order-within-an-iteration)).

## Measured and not kept: stable once every full replica has accepted (be4c2e4)

The leader sends one `Settled` at the commit, in place of `Committed`, `Applied` and `Settled`. This bounds every design that only makes
those messages cheaper.

| Run | Result |
|---|---|
| Quiet, with `MaxTenuringThreshold=1` | 13,519 per core-second, 99.44% in budget; loop of c 0.73. Relative to the other threads, the loops fell by 10% |
| `mail-write`, 6 shared vCPUs, separate runs | The loop's CPU relative to the I/O thread's fell by 10 to 15% |

That is 3 to 4% of all CPU, half of what speed.md estimated. The commit is unsafe, and I did not make it safe. Suppose that the leader fails, and a
follower F has missed the notice. The other follower has dropped the entry, and the witnesses skip past it. F, told to skip, drops its rows and
copies them, so for that time one disk holds the commit. F has the right entry in its tail, but cannot tell it from the tail of a deposed leader.

| Rule for F | Why not |
|---|---|
| The full sites are exactly a majority and have not changed, so stability must have included F | Wrong. A voter clamps a reported stable position to its own commit position, so the report may come from a later placement that excludes F |
| Compare F's ballot with the sender's accepted ballot | An election overwrites that |
| Keep a mark (ballot, position) with the stable position: a log accepted in that ballot or later holds the chosen entries | Sound, as far as I can see. But the mark must follow the stable position into the header, the WAL, `Accept`, `Applied`, `Learn` and a new member's copy, and a node of the previous release would ignore it and drop its rows. That is a change to the invariant that guards acknowledged data, for 3% |

I did not build packed or cumulative notices either. They keep the three visits to each replica and its WAL records, so they can only gain a
part of that 10%; from the profile I estimate 5 to 8% of the loop, or 2% in all, for a second wire format that must be negotiated during an upgrade.

## Measured and not kept: cheaper look-ups and copies

| Change | Loop, twins | Other reason |
|---|---|---|
| A hash table linked through the replicas, in place of `HashMap` | +0.4%, -1.6% | Colliding group ids would make it linear |
| Each role's state linked from the replica, in place of `LinkedHashMap` | -2.1%, +1.3% | |
| Entries alias the bytes of their frame | -1.5%, -1.8% | A pinned read could keep a frame of 1 MiB for each small entry |
| All three (32752c7) | -6.5%, -6.0%; sides swapped -0.2%, -5.7% | |
| Requests validated on the I/O thread (f7b8377), `mail` at 11,000 a second | +2.4%, -0.2% | Validation was 4% of the loop's samples. My explanation: that is the first touch of another thread's objects, which only moves |
| All four, quiet run | Loops 3.27 to 3.22 cores; 14,497 to 14,362 per core-second | |
| `InlineSmallCode=6000`, `FreqInlineSize=600`, so that builders might not escape | -3.0%, -0.9% | The compiler was still busy after 70 s |
| `MaxTenuringThreshold=1`, so that old objects are not copied 15 times; quiet runs | Pauses at a 7 and 10 ms against 11; at c 13 and 12 against 10 | Affects only a node's first minute |

The first result for "all three" looked like a clear gain, and its parts and the quiet run did not repeat it. They may be worth 2 to 4% of the loop
together, which is 1% of all CPU.

An allocation profile showed 47 KB for a commit at this low rate. Decoding frames was 18% of it, and eight other call sites that
copy or decode the entry's bytes were 43%.

## What limits it

Removing two of the three retirement rounds takes a tenth off the loop, so retirement is not what keeps the targets out of reach. Sites d and e
follow a quarter as many groups as c, and the five loops still average 0.64 core against c's 0.76. Most of a loop's time goes to serving its own
clients, in steps of which none but protobuf (a fifth) is above a tenth. [several-loops.md](several-loops.md) has the attempt to divide it.
