# Short and rare collections

## Problem

A young collection took about 12 ms of a write's 25, and coincided with 38 to 66% of the late writes.

## Changes

One site on two CPUs of a busy machine, one run each.

| Change | Evidence |
|---|---|
| Each collector thread has its own CPU | Pauses were either 5 to 6 ms or 10 to 13 ms for 2 to 3 MB. In the long ones, one thread copied for 0.5 ms and the other for 6, and user time did not exceed real time. After pinning, the two threads' times agreed in most pauses |
| The young generation grows to two thirds of the heap, from two fifths | 1,500 MB between collections instead of 920. Pauses of `mail-write` were 6 to 16 ms, for 2 to 9 MB |
| At most 1,024 idle replicas, whatever the heap | The limit was 9,200 with a heap of 2.3 GB, and 65,000 with 16 GB. The loop of `mail-write` cost 39 µs against 41, which is within the noise. Its effect on pauses was not timed alone |
| `MetaspaceSize`, `SweeperThreshold` | Loaded classes started cycles with pauses of 15 to 54 ms, and the code cache one of 23 to 72 ms. The flags were not timed alone |

Threads are pinned only if the JVM counts all allowed CPUs as its own. Otherwise the nodes of a local cluster would all choose the same ones.

## Deoptimizations: not fixed

A warm node still had one to three a second. They come in bursts when a rare path first runs, such as the first full cache or the first declined read, which reaches generated accessors that are inlined everywhere.
Most are `unstable_if` and `class_check`. Turning off type speculation and loop predication left 59 against 64 in 42 s. Only the options of [cold-start.md](cold-start.md) remove them, for 6 to 12% of the CPU.
