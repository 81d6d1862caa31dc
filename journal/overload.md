# Overload

## Problem

On an 8-core virtual machine that could commit about 10,000 a second, the baseline was offered 12,000. After seven seconds it
committed **none**, and stayed there. Every queue was bounded, but in bytes, and the bounds held over ten seconds of work. Past
500 ms each entry was probed again, past 1 s it was listed to every peer and marked, and past 3 s its client sent it again. The
profile was full of change lists and group look-ups. Repair traffic had displaced the work that it repaired.

## Options

| Option | Verdict |
|---|---|
| Smaller byte bounds | The right size depends on the machine's speed by a factor of three. Not tried |
| A fixed limit on groups with writes in progress | A failover needs thousands, while a slow node must have a few hundred. Not tried |
| Slow down for the slowest voter | One bad disk would throttle the cluster. Not tried |
| **A window that follows the delay to a majority** | Chosen |

The leader times each entry from proposal to a majority of accepts, less the round trip. If most samples of a tick exceed 100
ms, the window becomes three quarters of the groups in progress; otherwise it grows by a quarter. The sample ends at the
majority, not at the commit, so a wait for a dead reader's lease does not count. A write beyond the window gets `OVERLOADED`
before it costs any other node anything. Separately, a request that has waited 250 ms for the event loop is refused unread.

## Result

Ten nodes offered 200,000 `mail` transactions a second on a machine that was out of CPU completed 205,200 a second while
draining, with 3,289 refusals and no unknown outcome. Latency was far over budget, at a median of 0.2 to 0.3 s. The 8-core case
was not repeated.
