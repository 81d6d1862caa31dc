# Workloads that were not tuned

## Problem

Most tuning used `mail` through a few busy connections. Earlier single runs had 8 to 30% of `mail` in budget beside `scans`, and 96 to 97% of its writes beside imports, attachments and broadcasts.

Unless noted, the figures are single runs of one node on two cores of a busy machine, with the clients on a third.

## Interference

**`scans` was the generator.** With the scans in the measuring process, 46% was in budget, and its collections paused for 0.4 to 1.4 s. The node had no loop iteration over 16 ms.
From a separate process, 98.9% and 100% were in budget. A page of 100,000 small rows is five objects for each row, and 128 threads held about 600 MB of them.
The node takes about 0.85 µs for each row, in protobuf objects. Encoding long pages in place, as small reads do, should save most of that, and was not built.

Five sites on a quiet machine with 32 vCPUs and one disk, `DURATION=8 kopra-bench/isolation`, alternating. Each cell is the share of writes in budget.

| Beside | Before | After |
|---|---|---|
| `imports` | 99.66; 99.92; 99.92% | 100; 99.85; 99.92% |
| `broadcasts` | 99.20; 100; 100% | 100; 100; 99.58% |
| `attachments` | 92.2; 98.8; 97.2% | 95.9; 96.1; 98.1% |

So imports and broadcasts had only lacked cores. `blocking-calls` and `batches` were not run again; they last had 98.75% and 99.7% of writes, on shared cores.

**Attachments still miss.** Their [pacing](workload-isolation.md#pacing) aimed at 2% of late writes, which misses a target of 99% by design. It now aims at 0.5%.
On one node that raised the writes in budget from 97.8% and 97.6% to 99.4%. On five sites it changed nothing measurable, although I had expected it to.
There only four or five bulk writes started while `mail` ran, which is near the guaranteed 5 MB/s. Each is written to several WALs on the one disk, and made about 25 writes late.
A leader also counts only its own late writes. The real fix is to write a large entry in fragments between other syncs.

**Imports** spent a quarter of the node's CPU searching the memtable's skip list. Ascending inserts needed no search, but ascending overwrites did. Now neither does.
The imports' rate is set by their pacing, so it did not change, and the saving was not profiled again.

## Fixed costs

| Case | Server CPU | Client CPU |
|---|---|---|
| `mail` at 25,000 a second, one client | 38 µs | |
| At 10,000 | 77 µs | 34 µs, with the generator's checks |
| At 4,000 | 99 µs | |
| At 4,000, from 400 clients | 111 µs | About 200 µs, with 400 threads on one core |
| Unary gRPC get from Python, 32 in flight | 84 to 102 µs | 120 µs |
| The same, one at a time | 341 µs | 324 µs |
| Unary gRPC put of 1 KB, 32 in flight | 157 µs | 137 µs |

The rate matters, and the number of connections hardly does. At 4,000 a second, `send` is 18% of the profile and the WAL's thread 15%. With gRPC, 72% is on the I/O thread, and the profile is flat.
Optimistic transactions are in [comparison.md](comparison.md#one-command).

## Procedures in a user's jar

`--procedure-jar` with the `kopra-mail` jar replaces the built-in procedures by instrumented ones. Transactions per core-second at 25,000 a second, alternating:

| Built in | In a jar |
|---|---|
| 25,975; 28,163; 25,946 | 28,026; 26,501; 22,229 |

The means differ by 4% and the medians by 2% in the other direction, so the difference is below the noise. An earlier profile gave the instrumentation 1.5%.

## Connections, gRPC and watches

One node on two cores, with TLS and one site. The client had a third core of the same busy machine. Each cell has three runs of 2 to 8 s, in µs of CPU for each request.

| Case | Server | Client | Result |
|---|---|---|---|
| `mail` at 4,000 a second | 114; 119; 107 | | All in budget; under half a core |
| Unary get of 1 KB from Python, 32 in flight | 69; 55; 39 | 121; 93; 61 | |
| The same, one at a time | 204; 225; 174 | 262; 306; 232 | |
| Unary put of 1 KB from Python, 32 in flight | 98; 98; 124 | 114; 108; 143 | |
| Unary get from Node, 32 in flight | 61; 57; 48 | 229; 223; 192 | |
| The same, one at a time | 252; 172; 180 | 456; 381; 324 | |
| The same, 32 in flight over 2,000 connections | 125; 82; 70 | 318; 292; 254 | |
| Unary put from Node, 32 in flight | 97; 99; 101 | 266; 257; 247 | |
| `watch --groups 100000 --rate 4000` | 116; 124; 144 | | About 500 bytes for each watch; 98.3, 98.5 and 96.0% of the writes in budget |
| `fanout --rate 2`, for each of 6,000 queued messages a second; one run | 66 | | All in budget |

- `watch` first had only 91 to 93% of its writes in budget, with a p99 of 300 to 450 ms. That was the generator, whose serial collector paused for 365 ms on its one core. The table's runs gave it ZGC. The remaining late writes were not traced.
- A connection costs the node 2.6 ms for its handshake. The 2,000 raised its resident memory by 11 MiB, and it used 4% of a core while they were idle.
- Node's client costs three to four times as much as the server. That is `@grpc/grpc-js`, so Kopra cannot lower it.
- 2,000 Java clients were not run, since each takes a thread and 10 MB.
- At 4,000 commits a second the WAL took 1.05 KB for each, in 260 syncs a second.
