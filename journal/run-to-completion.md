# Reads, procedures and the WAL on the loop's thread

## Problem

A loaded node costs 0.36 core plus 30 µs for each transaction. At 115,000 a second on five nodes that is 46 µs, against a roofline of 24 µs with no protocol.
In most iterations the loop woke a worker and slept until it had finished. Procedures stayed off the loop because one may block or never return.

## Method

A machine that other jobs kept over 80% busy. Temporary switches rotated the variants in running nodes every 2 s. "Foreground" is the process without the store's threads, the collector and the compiler.
Figures are µs for each transaction, as the mean and standard error of six to nine turns. Compare them only within a row.

## Keeping a blocked procedure from stopping the loop

| Option | Result |
|---|---|
| Instrument calls that may block, and restart on a worker | Not built. It needs a list of safe library methods, and even `hashCode` of nested lists is unbounded. `kopra-mail` is not instrumented |
| Run on a virtual thread | Not built. A computation never yields |
| Let another thread continue the loop | Chosen. It needs to know nothing about the job |

Jobs run only between events, when the stack holds no protocol state. One compare-and-set decides whether the job's thread or the watchdog owns the loop afterwards.
Netty's `ManualIoEventLoop` has a final `inEventLoop`, so the new owner sets its private field. `InlineJobsTest` fails if a release of Netty changes that.

The watchdog polls every 8 ms, so at light load it would cost more wake-ups than a worker. Jobs therefore run inline only while the loop is paced, and while iterations with their jobs take under 75% of the interval.
That threshold is not tuned. The load that a node reports omits inline jobs, since it can hand them off.

| `mail` | Workers | Inline | Loop in the run queue, before and after |
|---|---|---|---|
| Three sites on four CPUs, 36,000 a second | 59.5 ±1.4 | 52.5 ±1.9 | 12.9%, 2.5% |
| Five sites on five CPUs, 20,000 a second | 153 ±4 | 143 ±5 | 24%, 8% |
| One site on two CPUs, 40,000 a second, no threshold | 17.3 ±0.5 | 16.8 ±1.0 | 4.6%, 1.1% |

**The backoff took three attempts.** A fixed second after each replacement left a fifth of the work on workers, because a preempted job looks blocked. A hundred times the job's duration fixed that.
With a cap of 1 s, `--interference blocking-calls` stopped each loop once a second, and 98.75% of the writes were in budget. The cap is now 10 s.

## The WAL

A C program wrote 16 KiB with `O_DIRECT` every 2 ms. Medians of three runs, in µs of CPU for each sync, above an empty loop.

| Variant | Process | Kernel workers | Sum |
|---|---|---|---|
| A thread: write, then `fdatasync` | 128 | 15 | 143 |
| **A thread: one write with `O_DSYNC`** | 96 | 10 | 106 |
| The same on the loop, which it blocks for 0.4 ms | 83 | 10 | 93 |
| AIO from the loop, with `RWF_DSYNC` | 31 | 89 | 120 |

AIO had seemed to save 5%. It only moves the work to threads that the benchmark does not count, so it was not built. In nodes, `O_DSYNC` took the WAL thread from 7.9 to 7.6 µs for each transaction, less than I expected.

## The fixed cost

At 4,000 transactions a second, an iteration with eight of them took 0.6 ms of the loop, spread evenly over Netty, TLS, the kernel, the codecs and the protocol. Even shared objects such as the `VoterSet` missed the cache.
A pointer chase through 256 KiB explains that: a load took 5 to 9 ns in back-to-back passes, 9 to 30 ns after spinning for 1 ms, and 11 to 40 ns after sleeping for 1 ms.
So here the second-level cache is lost between iterations even without a sleep, presumably to the core's other hardware thread. The fixed cost is then the code that an iteration touches, and only fewer iterations reduce it much.

| Interval, five sites at 20,000 a second | Foreground | Late writes in the median second |
|---|---|---|
| 2 ms | 143 ±5 | 6.8% |
| 2.5 ms | 140 ±5 | 5.9% |
| 3 ms | 130 ±4 | 8.4% |
| 3.5 ms | 117 ±5 | 14.1% |

The interval is unchanged, since no row was in budget on that machine. Try 3 ms again once clients send writes to their home, which removes two passes through a loop.

## No gain

Three equal sites ran different options at the same time, one run each.

| Option | Foreground, against the default |
|---|---|
| The parallel collector | 51.5 against 52.9 |
| C2 thresholds at a fifth | 50.0 against 52.9, with five times the deoptimizations. In a second run, also without loop optimizations and type speculation, 49.7 against 49.7 |
| `CompileThresholdScaling=0.2` | 47.7 against 49.7, but the compiler took 1.3 more |
| Huge pages for the store's memory | A dependent load takes 195 ns instead of 325. But the launcher already enables them: my script had dropped its environment |

The loop's own work for each write was not reduced. The largest candidates in two profiles, in percent of all CPU: decoding and encoding headers 2.7, ropes in frames and the WAL 1.6, and the change history with `countMutations` 1.3.

## Other loads, on one site

| Load | Result |
|---|---|
| `mail` with its procedures in a user's jar | The instrumentation is 1.5% of the profile, mostly `getCurrentThreadAllocatedBytes` |
| `mail` at 8,000 a second over 200 connections | 123 µs for each transaction, and the loop at 0.73 core. A quarter of all CPU is `sendto`. So requests that do not share frames limit a loop to about 10,000 a second |
| `mail-write` at 15,000 a second | 84 µs for each commit, of which checkpoints take 16 |
