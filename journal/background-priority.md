# The priority of background threads

## Problem

On two-core nodes, the loop waited for a CPU 16% of the time during a checkpoint, and that caused up to a third of the late writes. A nice value had not helped ([write-tail.md](write-tail.md)).
A prototype with `SCHED_IDLE` cut late writes 2.5 to 13 times. But one run starved the compiler, and another starved a checkpoint until the node was suspected.

## Decision

One thread switches the store's threads and C2 between the two policies, by name, five times a second. Each guard restores the normal priority for at least 0.5 s.

| Guard | Reason |
|---|---|
| The loop has worked for under 15 s | The compiler is urgent |
| The loop is over 90% busy | It may be running deoptimized code |
| The next memtable is half full during a checkpoint, a thread waits for the checkpoint lock, or 64 batches are unwritten | The collapse above |
| Other processes leave under 1.4 cores | The prototype lacked this. A starved Java thread delays a safepoint, during which no guard can act |

G1's concurrent threads and C1 keep their priority, since a late marking cycle ends in a full collection, and deoptimized code waits for C1.

**Leaving `SCHED_IDLE` needs a permission** that entering it does not. The prototype ran as root, which hid that: an ordinary user's node would have lost every guard.
So a disposable thread tries both steps first, and the systemd unit sets `LimitNICE`. Without the permission, the node logs a warning and changes no policy.

## Result

One site on two CPUs, `mail` at 40,000 a second, nine turns of 2 s for each variant. Under 0.1% of the writes were late in all four, and checkpoints ran in few turns.

| Loop in the run queue | Normal priority | Adaptive |
|---|---|---|
| Jobs on workers | 4.6% | 2.0% |
| [Jobs on the loop's thread](run-to-completion.md) | 1.1% | 0.4% |
