# Several event loops in one process

## Problem

With one node per site, the busiest event loop saturates while half of a 32-vCPU machine is idle. Two nodes per site divide that loop, but
also compile the same code twice and run two collectors. The starting design had a few loops in a node; replica-state.md says why it got one.

## What was built (71be94c, removed by the next commit)

One JVM for each site ran that site's two nodes. They shared the compiled code, the heap, the collector and a pool of I/O threads. Each kept
its own shards, leases, WAL, store and connections, so the protocol did not change.

A shared WAL, store and connections were not built. A node's WAL sequence numbers are its change list's cursors and its proof against a
rollback, and a grant must cover every accept before it, so loops that share a log need a barrier for each grant and a new recovery.

## Result

`mail` at 180,000 a second on 300,000 groups, alone on the 32-vCPU machine, built on 879dd19. One short run each.

| Layout of a site | Per core-second | In budget | Write less Q, p50 / p99 ms | Busiest loop, cores | Pauses, ms | Idle vCPUs |
|---|---|---|---|---|---|---|
| **One process, one loop** | 14,012 | 93.61% | 18.6 / 55 | 0.92 | 12 to 20 | 14.6 |
| Two processes | 9,962 | 69.74% | 24.7 / 132 | 0.57 | 32 to 36, at most 59 | 7.5 |
| One process, two loops | 10,807 | 98.99% | 10.9 / 37.6 | 0.60 | 17 to 21 | 9.8 |

The two processes were still compiling, with 1.5 cores, so that row understates them: an earlier run of that layout at the same rate, at 9790ed3,
gave 10,610 and 98.75%. With two loops the threads used, in cores: loops 5.05, I/O 3.75, workers 3.75, applying 1.65, WAL 0.86. One
loop at 150,000 a second used 3.19, 1.86, 2.69, 1.21 and 0.50. A single I/O thread for both loops was built but not run.

## Decision

One loop. Two loops moved the highest rate in budget from between 150,000 and 180,000 to about 180,000, and cost 30% more CPU for each
transaction, which is the measure that matters most. They are no cheaper than two warm processes, which need no code and fail separately.

I expected the shared compiler and heap to recover most of what a second process costs. By these runs they only shorten the warm-up. The cost is that each
loop has half of the batch for the same number of iterations, frames, syncs and wake-ups: halving a loop's load took it from 0.92 core only to 0.60.

Sharing the WAL and the connections could at best return those threads to their cost with one loop, about 1.8 of the 16.7 cores, for some 12,100 per
core-second. That is still below one loop, and 300,000 a second would not fit this machine either way. The customer's machines have two cores,
where a second loop has nothing to run on.
