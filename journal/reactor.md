# The reactor: sockets on the protocol's thread

## Problem

Every frame and batch crossed an I/O thread that ran TLS, HTTP/2 and gRPC. That thread cost 12 µs of a `mail` transaction's 74, put two hand-offs
into a cached read, and also ran every TLS handshake, so a storm of client connections starved heartbeats. Netty on the loop's thread had been
tried twice with no gain ([scale.md](scale.md)), but both trials kept gRPC.

## Design

| Question | Choice | Rejected, by reasoning unless a section below has figures |
|---|---|---|
| Sharing the port | The node runs TLS itself, looks at the first byte, and gives gRPC its sockets as plaintext | ALPN, which `insecure` lacks. A second port, which every firewall would need |
| Where gRPC runs | On the I/O thread, with one batched hand-off | On the loop: a unary call costs that thread about 60 µs, and gRPC reads without a time limit |
| Handshakes | A thread of their own. The socket then moves to its thread | Netty's delegated tasks, which leave the key exchange and the sockets of unknown callers on the loop |
| Priority among sockets | A poll only copies ciphertext into a queue for each socket. Events decrypt it, control first | Executing inside Netty's read: one pass over 2,000 clients would precede a heartbeat. A second epoll set, which Netty cannot wait on together with the first |
| An exception in the protocol | Caught before Netty sees it, and stops the node | Netty's default, which closes one connection and continues |
| Large responses | A stream moves to an I/O thread for good after 4 MiB in 100 ms | A byte budget for each flush, which still spends the loop's time. The client's choice, which cannot know a response's size |
| A procedure that never returns | Cannot run on the loop | Another thread taking the loop over: a Netty event loop cannot change its thread |

## The transport by itself

The commit that adds it against its parent, both with the old core and store and with `FramePacer`. `mail` at 80,000 a second on 50,000 groups, five nodes on
an idle 32-vCPU machine, three alternating runs of 8 s after a warm-up of 40 s. Threads are in percent of a core, over all nodes.

| | gRPC | Framed, on the loop |
|---|---|---|
| Loop | 282, 274, 272 | 396, 359, 367 |
| I/O | 171, 167, 166 | 3, 1, 1 |
| Transactions per core-second | 9,727, 10,553, 9,997 | 10,571, 11,193, 10,702 |
| Home read, p50 ms | 2.8, 2.7, 2.8 | 2.1, 2.0, 2.3 |
| Write less Q, p50 ms | 9.6, 8.6, 9.3 | 8.0, 7.5, 8.0 |
| Generator, cores | 1.90, 1.80, 1.89 | 1.97, 1.88, 1.98 |
| At 500 a second: read, p50 ms | 0.8, 0.8, 1.0 | 0.6, 0.6, 0.6 |
| At 500 a second: write less Q, p50 ms | 2.4, 2.4, 3.0 | 2.1, 2.1, 2.2 |

The two threads together cost 16% less, and the node 7% less. The same commit shortens the client's interval from 1.5 to 1 ms and removes the delay of responses;
those were not timed apart. **The loop itself is a third busier**, so by itself this change lowers the rate at which a node saturates. "The peak regressed" below has that rate.

**My wrong guess** was that most of the I/O thread was gRPC. Over half of its time moved with the sockets. In profiles on a busy machine at 30,000 a second, `send`
had 15 to 21% of the loop, TLS 7 to 9%, waking other threads 5%, and `epoll` with `recv` 3 to 5%. On loopback a `send` includes the receiver's TCP and its wake-up.
These are costs of a flush, not of a request.

## Alternatives

The first three were switches in the same runs. The commit "Add temporary switches for the reactor's alternatives" has them, and the next removes them.

| Variant | Result | Kept |
|---|---|---|
| Packets wake the loop during the delay, and only the flush waits | Loop 405, 380, 381 against 396, 359, 367. Its latency was not measured | No |
| The flush does not wait up to 0.5 ms for the iteration's jobs | Loop 380, 342, 350. It always ran last, and the parent's unchanged loop moved by -6, +1 and -1% in that turn. A procedure's entry would leave 1 ms later | No |
| Clients' streams on the I/O thread | At 500 a second, a read takes 0.7 ms in all three runs, against 0.6 | No |
| An interval of 2 ms (twins, busy machine, 30,000 a second, one run) | For each node: loop 42 to 46 against 45 to 49, WAL 10 against 12 to 13 | No: [event-loop.md](event-loop.md) puts the price at 3.5 ms for a write |

The client's interval no longer grows with its site's node count. That growth once relieved generators with 50 connections ([scale.md](scale.md)), and its removal was
not measured on separate machines.

## Against d36893c

6aa2290 also has flat records, cached reads on the loop, leases on two clocks and instrumented procedures, and neither `FramePacer` nor delayed syncs. It has the old store.
The method is as above, with a warm-up of 26 s.

| | d36893c | 6aa2290 |
|---|---|---|
| Loop and I/O | 386, 397, 393 | 358, 355, 360 |
| WAL | 41, 44, 43 | 69, 68, 60 |
| Workers | 127, 130, 126 | 136, 137, 139 |
| Transactions per core-second | 11,032, 11,872, 11,023 | 10,752, 10,895, 10,752 |
| Write less Q, p50 ms | 8.4, 8.1, 8.4 | 6.6, 6.9, 7.0 |
| At 1,000 a second: read, p50 ms | 0.6, 0.5, 0.6 | 0.4, 0.4, 0.5 |
| At 1,000 a second: write less Q, p50 ms | 2.2, 1.9, 2.1 | 1.6, 1.8, 2.2 |
| `UnaryLoad`, 16,000 a second on 2,000 connections to one node: I/O | 115, 111, 114 | 97, 100, 98 |
| The same: loops; WAL | 49, 44, 48; 11, 8, 11 | 94, 97, 86; 36, 35, 33 |
| The same: failed calls a second | 1,789, 2,000, 448 | 11, 1,252, 0 |

So at that commit the removed delays had spent the transport's gain in CPU on 1.5 ms of latency. In the unary runs one I/O thread is saturated in both builds. The old one then
passes everything on in large bursts, which probably explains its cheaper loop.

## Requests that no client batches

`bench mail --connections 400` gives 2,000 Java clients. One pair of runs at 30,000 a second, with the group store, on a very busy machine: the loops took 310 against 247% of a core, and the
servers 4.94 against 4.25 cores. `send` was a quarter of the loop. Only 14% of that run was in budget, so the ratio is weak evidence: late requests arrive in batches.

The generator is the limit of this measurement. Each client has a thread and about 5 MB of heap, and young collections paused it for 115 to 240 ms. With a pre-touched heap at 15,000 a second,
95.6% were in budget, nearly all misses fell in one second, at every site alike, and the servers used no more CPU than in the colder batched run before it. At 80,000 a second on the idle machine,
with two arrival threads and clients that connected during the run, none was in budget while the loops were at 55 to 80%. That run was not repeated.

## The peak regressed, and large machines got a thread back

With cached reads and the group store also on the loop, every loop was at 85% at 100,000 a second; d36893c had held 130,000. In a profile of site c, socket output had 15%, reads of the store 13%,
finding replicas 10% and socket input about 10%. I had assumed that the flush's fixed costs would shrink enough near saturation, and should have measured the peak before landing.

One run for each row on the idle machine, with 100,000 groups and a warm-up of 25 s. The interval changed every 5 s, and each had two turns. Cells are the servers' cores without the
compiler, then the mean share of writes in budget.

| Rate | Live lanes and clients' streams | 1 ms | 2 ms | 3 ms |
|---|---|---|---|---|
| 100,000 | On the loop | 7.8, 7.1; 98% | 6.5, 6.4; 98% | 7.2, 5.3; 78% |
| 100,000 | On another thread | 7.9, 8.0; 98% | 6.4, 7.0; 99% | 6.8, 5.8; 95% |
| 130,000 | On the loop | 9.4, 7.6; 59% | 7.6, 8.9; 28% | 8.6, 8.2; 23% |
| 130,000 | On another thread | 9.7, 8.6; 84% | 7.7, 8.4; 87% | 8.5, 8.3; 59% |
| 160,000 | On the loop | 8.6, 8.9; 44% | 8.1, 7.9; 36% | 8.4, 8.1; 21% |
| 160,000 | On another thread | 9.0, 9.0; 84% | 8.5, 9.1; 77% | 7.3, 7.7; 71% |

The second thread costs up to 7% more CPU, and takes a quarter off the loop. So a node with eight or more processors now has one, `kopra-live`; smaller nodes run to completion. The threshold
is a guess. It is apart from the I/O thread, and its requests have their own queue limit, so that gRPC and large requests delay neither.

The interval stays at 1 ms. At 100,000 a second 2 ms saves a seventh of the CPU with no loss, but at higher rates its best seconds were worse, and it would slow every closed-loop client. An interval that
grows with the load was not built, and is the next thing to try. The table is noisy: CPU differs by up to two cores between a setting's two turns.

In the final alternation (docs/performance.md), two of the new build's three runs at 120,000 a second had a home read p99 of 19 and 39 ms, against 10 ms for d36893c and 7 ms in the third. I did not find the cause.
