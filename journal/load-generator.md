# The load generator

## Problem

The generator must drive 300,000 transactions a second over 40 million groups, verify every answer, and not flatter the
store. The runs below were on a 32-core machine that other work kept at a load average of 25 to 80, so they show what
works and not how fast it is.

## Decisions

| Question | Choice | Why |
|---|---|---|
| What to remember for verification | Twelve integers for each group in one array | A history of 90 million transactions does not fit. Counts and a checksum of the acknowledged changes detect a lost, doubled or altered one; with a stored unknown outcome only the counts apply. |
| Which message an action names | Deletes take the oldest UID, so the live ones are a range | An action on a missing message writes nothing and would be counted as cheap work. With the range, 3 of 79,261 writes in one run found their message deleted, and they are not counted as commits. |
| Whether arrivals are gathered into ticks | No | Ticks would save wake-ups, but are batching that only the benchmark has. |
| What counts as throughput | Completions during the measured time | Counting arrivals would report the offered rate of a saturated store. The reverse effect remains: after a short warm-up with a backlog, 40,000 bookings a second were measured as 47,116, with 1% inside the budget. |
| The latency of a failure | At least the timeout | Otherwise prompt refusals improve the percentiles. |
| Server CPU | Polled each second and interpolated | Two samples lose a node that dies in between, and one slow status would void a run. |
| The spread of mailbox sizes | σ = 0.6, and a floor of 50 for busy groups | The σ that puts the 99th percentile at 50 by itself is 1.38, which makes the mean 5.2 messages instead of about 2.9. |
| Users of a cut site | 90% move, 10% stay | If all stay, their groups get almost no traffic and the stall is not measured. If none stay, stale reads are not tested. |

## Wrong guesses

- **Heap per watch from the last garbage collection.** It reported 0 bytes, because a node with a large heap did not
  collect during the run. The status call can now force a collection. The result, 176 bytes at 30,000 watches, agrees with
  a class histogram of the node.
- **Stalls from the moment that an external cut is detected.** With a site killed, this reported 0.31 s while the same run
  had latencies of 2.1 s: the nodes' suspicion reaches the generator after the stall has ended. Stalls of an external cut
  now count from the start of the measured time.
- **A load concurrency of 1% of the groups.** 100,000 groups took 11.8 s, close to the bound that 1,000 requests in flight
  and two round trips set. It is now 5%.

## Cost

At 40,000 `mail` transactions a second the generator used 1.4 cores, some of it still for compilation: 0.15 for each of the five clients'
event loops and 0.3 for the arrival thread, two thirds of which was system time. A quarter of the Java samples were the client's
memory of positions.

### Carriers of virtual threads

`mail-write` runs each optimistic transaction on a virtual thread, and the JVM has a carrier for each processor. Every start and
every response then woke an idle carrier, which scanned for work and parked again. Of the carriers' 533 samples, 169 ran
transactions; `ForkJoinPool.deactivate` had 254, and `signalWork` 148 on all threads.

| 15,000 commits a second, one site, 4 vCPUs, `-XX:ActiveProcessorCount=32`, one run each | Generator cores | Carriers' samples |
|---|---|---|
| 32 carriers | 1.69 | 980 |
| 1 carrier | 0.98 | 333 |

The generator now allows one carrier for each 15,000 transactions a second while traffic runs. The transactions and the client's
calls are the same. Replacing the transaction function by an asynchronous read and commit would save more, and was not done,
because the workload is defined by that function.
