# Prefetching replicas

## Problem

Finding a message's replica was 15% of the event loop in `mail`: about 0.7 us, or three dependent cache misses, for each look-up. An earlier attempt
(speed.md) looked every replica of a frame up in advance, and gained nothing. I thought that attempt flawed. A `HashMap` look-up branches on each
thing that it loads, and half of the messages find no replica, so mispredictions keep the misses from overlapping.

## What was built (7dbc3ad, removed by the next commit)

- A hash table chained through the replicas, so that one load reaches a candidate. A chain holds eight, and the rest go to a `HashMap`, because clients
  choose group ids.
- Before a frame or a batch of client calls is handled, seven passes over its groups. Each follows every group one reference further (table, replica,
  ballots and state, placement, entry) or reads its bucket and slot in the header cache, and none branches on what it loads.
- The same for the headers that a batch writes back.

## Result

Twins, on 28 vCPUs. The second run of each workload has the sides swapped. Both `mail` runs began overloaded, after a slow load.

| Workload | Loop, four pairs | Whole node |
|---|---|---|
| `mail-write`, 32,000 a second | -4.2, -5.3, -6.2, -5.8% | About -2% |
| `mail`, 130,000 a second | -2.5, -1.4, -2.0, -4.3% | About -1% |

I had expected a fifth of the loop. The look-ups did fall, from 15% to about 6%, but the passes took 9 to 10%. A frame has only a few dozen groups, so seven passes
are seven rounds of misses with little in each. And the misses that remain are on code and on shared objects, after each wake-up
([pinning.md](pinning.md)), which no pass over the groups reaches.

## Decision

Removed. The gain is within the range of repeated runs on a quiet machine, and it costs 250 lines, a hash table of our own, and a class that must know the
shape of every object that a replica refers to.
