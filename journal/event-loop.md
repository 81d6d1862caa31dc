# The event loop: batching, workers and socket reads

## Problem

An iteration that carries one write pays for four frames, an fsync and several thread wake-ups, and so does one that
carries a hundred. Flushing after every event spends most of a node's CPU on those fixed costs. Waiting for a batch adds
latency to each of the iterations that a write crosses, and the budget allows 25 ms at p99 and 3 ms at light load.

## Method

Five nodes on one machine behind the WAN proxy, TLS and fsync on, 10,000 groups. A temporary switch (commit a72295d,
removed by the next) changed the policy of the running nodes every 4 s, in rotation, within one `kopra bench` run. CPU is
cores per node of the threads that batching affects (I/O, loop, WAL sync, workers), from `/proc`, one figure for each
turn. Latency is the median of the per-second figures. Every run verified, with no failed transaction.

The 32-core machine had a load average of 31 to 78 from other jobs. Compare only within a table: absolute CPU and
latency are too high, and the p99 figures say little.

## Fixed, adaptive or no batching

- **None:** an iteration starts with the next event. It batches only what arrived during the previous one.
- **Fixed:** at most one iteration per interval, always.
- **Adaptive:** a token bucket of 16 iterations, refilled at one per interval. A sustained load gets the fixed policy,
  and producers do not wake the loop during a delay. A quiet node never waits.

`mail` at 100 a second, where the median transaction is a read:

| Policy | CPU | p50 ms |
|---|---|---|
| None | 0.077 / 0.073 / 0.078 | 2.6 |
| Fixed, 2 ms | 0.092 / 0.088 / 0.081 | 3.6 |
| Adaptive, 2 ms | 0.081 / 0.080 / 0.070 | 2.6 |

Under load fixed and adaptive are meant to be the same, so fixed was not run there. `mail-write` at 5,000 a second:

| Interval | Socket reads | CPU | I/O thread wake-ups/s | p50 ms | In budget |
|---|---|---|---|---|---|
| None | free | 0.81 / 0.79 / 0.83 | 3,588 | 49.7 | 99.7% |
| 1 ms | paced | 0.79 / 0.64 / 0.70 | 2,608 | 51.2 | 99.2% |
| 2 ms | free | 0.63 / 0.52 / 0.53 | 2,294 | 55.8 | 95.5% |
| 2 ms | paced | 0.60 / 0.49 / 0.52 | 1,629 | 56.3 | 97.6% |
| 3 ms | free | 0.54 / 0.45 / 0.51 | 1,962 | 58.1 | 96.6% |
| 3 ms | paced | 0.46 / 0.42 / 0.48 | 1,042 | 60.4 | 95.1% |
| 4 ms | paced | 0.44 / 0.42 / 0.45 | 795 | 63.5 | 80.3% |

Adaptive at 2 ms is the default: it saves about a third of this CPU for 6 ms. Each further millisecond adds about
3.5 ms to a read followed by a commit, and 4 ms breaks the budget. At 2 ms the share in budget was between 95.5% and
100% over these runs, so often below the required 99%. The choice between 1, 2 and 3 ms must be repeated on a quiet
machine.

### When a delay gathers nothing

A client that waits for each response would get one request per interval, with nothing to batch. The first version
therefore refilled the bucket after any delay that gathered at most one event. Random arrivals do that often, and each
refill allows 16 undelayed iterations. Now four such delays in a row are needed. `mail-write` at 1,000 a second:

| Refill after | CPU | p50 ms |
|---|---|---|
| One delay | 0.472 / 0.432 / 0.434 / 0.434 | 50.9 |
| Four delays | 0.391 / 0.389 / 0.390 / 0.373 | 52.9 |

This table also shows the main remaining cost. A fifth of the load takes about two thirds of the CPU, so a node is efficient
only when it is busy, and fewer, busier nodes are cheaper than many.

## Paced socket reads: built and removed

The I/O thread was the largest consumer, at 26% of a node's samples (async-profiler, `itimer`, 5,000 `mail-write` a
second), and every arriving frame woke it although the loop was asleep. The experiment wrapped Netty's `IoHandler` so
that the thread slept through the delay and polled all sockets 0.4 ms before the iteration and once after it.

| Run, 2 ms | Free | Paced | p50 added |
|---|---|---|---|
| `mail-write`, 5,000/s | 0.571 / 0.635 / 0.586 / 0.586 | 0.557 / 0.561 / 0.567 / 0.552 | 0.9 ms |
| `mail-write`, 3,000/s, 15 nodes | 0.410 / 0.420 / 0.440 / 0.437 | 0.412 / 0.420 / 0.381 / 0.429 | 0.4 ms |
| `mail-write`, 1,000/s | 0.391 / 0.389 / 0.390 / 0.373 | 0.391 / 0.386 / 0.349 / 0.329 | 1.5 ms |
| `mail`, 20,000/s | 0.643 / 0.636 / 0.606 | 0.660 / 0.650 / 0.609 | 0.1 ms |

It removed up to 40% of the wake-ups and about 4% of the CPU, for about 1 ms. A longer interval buys the same for that
millisecond with no code. The guess that wake-ups dominate this thread was wrong. Of its 444 samples, `send` had 79,
protobuf about 90, TLS about 70, `epoll` 27 and `recv` 21; most of the rest was gRPC and HTTP/2 framing. Those costs are
per frame, so only fewer frames reduce them. Netty's leak detector had 17 samples, and is now off in a node process.

Not tried then ([reactor.md](reactor.md) has it now): running Netty on the loop's own thread. It would remove the remaining hand-offs, but would put TLS handshakes
and the decoding of a 96 MiB frame ahead of leases, and lower one node's peak.

## Workers

A job takes 2 to 20 µs, less than a wake-up, so submitting one wakes nobody. After its events the loop wakes as many
workers as would empty the queue in 1 ms, normally one, and waits up to half an interval for their results before it
flushes. A read therefore takes one iteration. A worker whose job has run for 1 ms no longer counts, and others are woken
in its place. The hand-off cost about 3% of the node's samples, so running jobs on the loop under a watchdog was not
built.

A wrong guess: that transactions were submitted to workers only during the flush, and so lost an interval. Running the
protocol's pending work before the wait changed p50 from 55.8 to 55.6 ms, because the first job of a group is already
submitted with its request. The change was not kept.

## Idle cost

With no clients, a node with four peers used 0.024 cores beside the JIT compiler: 55 loop and 80 I/O wake-ups a second,
for heartbeats and leases. The loop itself wakes once a second when nothing is due.

## The interval on a quiet machine

With the machine to itself, `mail-write` at 30,000 a second gave 3,459 commits per core-second with 84.9% in budget at
2 ms, and 3,493 with 98.7% at 1 ms (one run each; the host was busier during the first). At that rate an iteration already
carries dozens of commits, so the longer interval saves nothing. The default is now 1 ms.

## The order within an iteration

At 150,000 `mail` transactions a second the median write spent 11 ms of its 25 outside the network ([retirement.md](retirement.md)). Two of its
waits came from serving the queues once, in the order of their priority:

- Client requests came last, so their jobs started when the iteration was nearly over, and a procedure's entry left with the next one.
- Storage callbacks came first. A sync starts at one flush and takes 0.6 ms, so it ended in the middle of the next iteration, and its
  `Accepted` waited for the one after that.

Since 2b42716 an iteration takes client requests first, for at most half an interval, and wakes the workers before the other events; and it
takes the storage callbacks again just before its flush. If the previous iteration ran out of time, replication goes first as before.

| Quiet runs, one each | Per core-second | In budget | Write less Q, p50 / p99 ms | Loop of site c |
|---|---|---|---|---|
| Before (the host was about 4% slower) | 13,143 | 98.97% | 11.9 / 32.5 | 0.85 |
| After | 14,497 | 99.45% | 10.05 / 29.1 | 0.80 |

Earlier runs of the old order had a p50 of 10.9 and 11.5 ms, so the gain is between 1 and 2 ms. I do not claim the CPU: twins put the loop at
-1.2% and -0.6%. The two halves were not timed apart.
