# Workloads for large bodies, uneven homes and the loss of one node

`mail` never read a body, so a store could win it by making bodies slow. `outage` could only cut off a whole site of a cluster
with equal sites, but the usual failure of 80 machines is one machine.

## Body sizes

The aim is a log-normal size with a median of 4 KiB and a mean of 40 KiB. That gives σ = 2.146, and a third of all bytes in
bodies above the 1 MiB limit of a value.

| Option | Mean (computed) | Result |
|---|---|---|
| σ = 2.146, clamped | 32 KiB | A lighter workload than stated |
| Streamed values above the limit | 40 KiB | A delivery becomes several transactions, with no latency budget. The store sees rows of at most 1 MiB either way |
| **σ = 2.325, clamped** | 40 KiB | Chosen. 0.9% of the bodies have exactly 1 MiB |

A body's size and bytes are a function of the seed in its first 8 bytes, so each read is verified without a copy. The first
idea for a 2:1 ratio was to repeat the first half of the body, as `mail` does. A compressor with a 32 or 64 KiB window would then
gain nothing on large bodies, so each 1 KiB block repeats its own first half. `mail` has the same bytes and random choices as before.

## A node with a third of its CPU

| Option | Result |
|---|---|
| A cgroup quota | Needs a privilege that the local cluster otherwise does not |
| Fewer cores by affinity | A node's one event loop still gets a whole core |
| Competing busy processes | The share depends on the scheduler, and they take CPU from the other nodes |
| **SIGSTOP for 20 ms of every 30 ms** | Chosen. It acts like a quota with a period of 30 ms, which adds up to 20 ms to each hop even at no load |

## Budgets

A killed or paused node's site is dark only in that node's shards, so the budget is chosen for each group. A throttled node's groups
keep their healthy budgets, because a response does not name the site that served it. That counts a request as late if another
site served it within that site's budget, so it is the stricter choice.

## First runs

Three sites with two nodes each, all on two cores; 200 transactions a second; b2 failed for 10 s. One run each, all verified. They
show that the faults work, and say nothing about capacity.

| Fault | Failed | Longest stall | Writes in budget before; from 3 s on |
|---|---|---|---|
| `kill` (cold nodes) | 0 | 2.08 s | 82%; 82% |
| `pause` | 0 | 2.04 s | 97%; 95% |
| `throttle` | 0 | 0.11 s | 98%; 82% |

The first report named the killed node as the one whose CPU use rose most, 2.29 times. The meter interpolates between statuses, and
spread the restart's CPU time over the fault. The failed node is now left out.
