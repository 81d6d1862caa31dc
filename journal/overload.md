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

## The client's side

Each refused request backed off by itself until its timeout. So refusals took a slow node's CPU, and its requests took 10 s
([scale.md](scale.md)).

| Option | Verdict |
|---|---|
| Spread the retries over time | Built earlier; it changed nothing (9ea2a31) |
| One window for each node | A node also passes on a remote leader's refusals, and those of one saturated group. Either would throttle healthy traffic. Not built |
| Serve the newest request first | It would starve a closed loop, such as a bulk load. Not built |
| **Windows for a node's reads, its commits and its forwarded retries**, with a scope in the refusal | Chosen |

A window has no limit until a refusal. Each refusal then lowers it by one and each answer raises it by an eighth, so the node refuses
about one request in nine. The excess waits in the client, and fails early if the overload lasts.

Three first guesses were wrong:

- Retries wait at the front, and a tick resumed requests before it refused any. The oldest sixteen then circled until their timeout.
- A request failed after waiting for one second. But one that has waited for a failover is already that old: a site cut at 50,000 a
  second failed 1,989 requests on a machine with idle cores. Now an overload must first last half of the timeout. A later cut at
  65,000 a second failed none, though its catch-up, a lasting overload, failed 17,269.
- One burst of refusals took a window to its minimum. Now a tick lowers it by a quarter at most.

One node was pinned to one core and offered 20,000 `mail-write` transactions a second for 20 s. The server was 4c81c62, and the clients
alternated. Other work shared the cores, and took the load average to 196 in the new client's second run.

| | Client of 8899ddb | With windows |
|---|---|---|
| Commits a second | 7,082, 6,623, 6,765 | 11,720, 2,098, 12,942 |
| Refusals by the node for each commit, loading included | 3.3, 7.4, 6.0 | 0.55, 0.57, 0.57 |

The benchmark counts a failure as its timeout, so the time to a refusal was checked only against a model node (`RequestWindowTest`):
under 1.5 s at five times the capacity. The slow node among 50 was not repeated for this comparison.

## Unfinished messages

gRPC buffers a whole message before the node sees it, so no queue limit covered the messages that a client had only begun. A stream
tracer now counts their bytes, and throws at the limit, which ends the stream as an oversized message does. Evicting the oldest message
would be fairer to other clients, but a tracer can end only its own stream; each connection keeps 1 MiB instead. Bytes that gRPC has
not been asked for are invisible to it. So single-request calls ask for a second message. The next section covers a paused batch stream.

## What a client connection holds

The limits above each covered one buffer. Reading for what they missed gave this list. The figures are from one node with a heap of
192 MiB, and so 186 MiB of direct memory, and one client certificate; one run each. A second client read one row throughout.

| The client | Before | After |
|---|---|---|
| Opens 200,000 batch streams on two connections | 179 MiB of live heap; the other client's read timed out | Both closed; 26 MiB |
| Pauses 30 batch streams by not reading, and sends 15 MiB on each | Direct memory ran out | Closed; 158 MiB of direct memory at the peak |
| Asks for the shard map 20,000 times and reads nothing | Direct memory ran out; the other client's read timed out | Closed; 128 MiB at the peak |
| Watches the health of 30 service names of 10 MiB | The node exited, out of heap | Each refused |
| Opens and cancels 60,000 watch streams | 82 MiB of live heap, against 18 when idle | 30 MiB |
| Opens 4,000 connections | All accepted, at 10 KiB of heap each | 741 accepted |

The other client had no failure in any run after the change, though one of its reads took up to 2.7 s on four shared cores. The peaks
are with a limit of 128 MiB. They left little room, so the minimum is now 96 MiB.

Three more were found by reading, and have only unit tests. A watch stream kept a request of up to 24 MiB. A one-byte DATA frame kept its
whole read buffer. The call table counted a request's encoded size, which can be a twentieth of the decoded one; on a healthy node I
could not make enough such calls wait.

| Option | Verdict |
|---|---|
| A limit for each path | gRPC has no hook for the bytes that a call has not asked for, and each reserve for one connection multiplies by their number |
| A smaller flow-control window, or fewer calls a connection | They are settings of the port, which peers share, and watch streams need many calls |
| An unpooled allocator for each connection, whose metric is exact | A `malloc` for each buffer. Not tried |
| **Measure each connection at its socket, and close the largest** | Chosen. It needs only Netty's public API, and a client that keeps up is never the largest for long |

My wrong guesses:

- I took the 16 MiB window to be a connection's. gRPC refills that one at once, so each stream can hold 16 MiB.
- The first version counted the frames' bytes, and direct memory still ran out before the count reached 128 MiB. A frame is a slice of
  a larger buffer. Client connections now copy each DATA frame.
- A call stopped counting its responses when it was ready, which meant under 1 MiB unsent, for each stream. Ready now means empty.
- Closing a connection made gRPC log 250,000 lines of stack traces on the I/O thread. Its records are now limited to ten a second.

The benchmarks use an admin certificate, which is not metered. So I built a node that meters those too. In a profile of `mail` at 3,000 a
second, measuring and copying had 46 of the I/O thread's 3,200 samples (1.4%), and the callback of a ready call, which every role pays, had 12.
Alternating runs at 6,000 a second on shared cores were too noisy to show that: 8.6, 7.3, 9.2 and 8.3 s of that thread metered, the first of them
cold, against 7.0, 7.3, 7.5 and 7.2 s.

## Unary calls

With 800 connections of unary calls at 2.5 times its capacity, a node on one core served almost nothing. One pass of the I/O thread read every waiting call before it wrote any
response, so each pass was longer than the last. The open calls passed the limit on connections' memory, the node closed connections, and their handshakes took the core.

`UnaryLoad` against three sites with `--node-memory 1024`, after `taskset` had confined the node to one vCPU. One run each, on a busy machine where the node served about
6,000 to 9,000 calls a second.

| Each line adds to the one above | Offered a second | Served | Afterwards, at 4,000 a second |
|---|---|---|---|
| Handshakes and heartbeats on other threads ([reactor.md](reactor.md)) | 22,000 | 0 in 13 of 15 seconds | Nothing for 12 s |
| `OVERLOADED` is written at the HTTP/2 layer, once a pass has taken 40 ms | 24,000 | 3,300 | Normal after 1 s |
| **A refused connection is not read for 400 ms** | 20,000; 23,000 | 7,600; 8,500 | Normal after 1 s, with some refusals |
| Not kept: passes of 100 ms | 19,000 | 6,100 | Normal after 1 s |

Two guesses were wrong. I expected the first line to be enough. And I expected a refusal below gRPC to be nearly free, but it still took about 20 µs, because each had its own
`recv`, TLS records and `send`. The pause makes a dozen calls share them.

A low `MAX_CONCURRENT_STREAMS` was not tried. It is a setting of the whole connection, which watches share, and it moves the queue into the client, where calls expire unanswered.

## File descriptors

The limit on connections followed only the heap, and exempted admin certificates, so connections could take every descriptor. Now handshakes get an eighth of `RLIMIT_NOFILE`, and
established connections other than peers' three eighths. With a limit of 1,024 and 1,100 connections, a node held 543 descriptors with admin certificates and 520 with client
certificates, and `mail` beside them failed nothing.

`NodeProcessTest` now runs a node under `prlimit`, with more connections than descriptors. It failed once on a busy machine, and that was a bug: an evicted
handshake was closed through gRPC, whose graceful shutdown keeps the descriptor while it waits for the client. The test had looked only at the final count. It now bounds the peak, which was the
whole limit of 640 before the fix.

## Unary calls, measured against the target

The target is 80% of capacity, no lost lease, and recovery within 2 s. Three sites ran on an 8-vCPU machine with `--node-memory 1024`, one node confined to one vCPU, 800
connections, and `mail` beside them. Each cluster got three overloads of 15 s at 2.5 times its capacity, with half of the capacity in between.

| Capacity | Goodput, of capacity | Last second below 95% served, in the 8 s after |
|---|---|---|
| 7,822 | 116%, 126%, 124% | 0, 0, 2 |
| 9,199 | 84%, 108%, 149% | 4, 0, 0 |
| 10,722 | 76%, 123%, 107% | 6, 0, 0 |
| 12,009 | 66%, 88%, 91% | 8, 6, 4 |
| 8,403, with compiler threads at nice 10; not kept | 92%, 82%, 100% | 5, 1, 6 |

The first row's ramp was cold and ended early. In the others, capacity is the best step of a ramp past saturation, or a first overload's goodput.

- **No lease was lost.** `peer_has_grant` was 1 in every sample at every node, no commit waited for a lease, and no term started. There was no error but `OVERLOADED`, and `mail` failed nothing.
- **Two first overloads missed 80%.** The JIT compiler took up to a third of the core in some of the worst seconds, but not in all.
- **The backlog was gone after the first second** in each log that I read. The later dips are single seconds, and occur before an overload too. I blamed the collector, whose log has one long
  pause, and then the compiler, whose lower priority did not remove them. The hypervisor took 9% as much time from that vCPU as it ran. The cause is not established.

### What limits the goodput

The same check on 0d62a62 and two variants, on five 8-vCPU machines whose hosts were busier. Each cell is one cluster: its capacity, then three overloads in percent of that.

| Build | Machine 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| **0d62a62** | 4,809: 88, 109, 86 | 5,729: 68, 53, 52 | 5,802: 68, 83, 84 | 5,747: 51, 47, 44 | 4,460: 95, 79, 122 |
| A pause of 800 ms, and no refusal before a first pass of 250 ms (8467642) | 6,616: 36, 79, 42 | 5,105: 81, 70, 90 | 5,966: 63, 93, 70 | 3,880: 70, 96, 77 | |
| Admitted connections pause too (53073ec) | 3,380: 122, 156, 148 | 9,496: 21, 22, 33 | 3,516: 108, 130, 128 | 7,062: 82, 50, 81 | |

**So 80% is met in 7 of 15 overloads.** No grant was missing in any. With 0d62a62 the first second after each overload served 95%, and four had a dip later than 2 s.
A run that shared its vCPU with other work had 23% once. The commit after each variant removes it.

In a profile at 18,000 offered and 6,400 served, a refusal took about 19 µs and a served call 120. Half of a refusal is reading it: TLS, HTTP/2 frames and HPACK. At that ratio, 2.5 times the capacity leaves
71%, unless batching makes served calls cheaper. Writing their responses one by one was 24% of the core, which the second variant was meant to share. The share follows the measured capacity more than the build:
the same machine gave 5,105 and 9,496 within ten minutes, so a run can offer far more than 2.5 times what its core then does. Leaving calls unread would cost nothing, but 15 s of them would take over 2 s to refuse afterwards.

### Release 0.5.0

One cluster of three sites, with one node confined to one core, 800 connections and no `mail`. An earlier ramp gave a capacity of 16,700 a second. Three overloads of 15 s at 42,000 were served at 80%, 129% and 92% of that.
The only error was `OVERLOADED`, and the node had at most 79 MiB live after a full collection. At 8,400 a second, the first second after each overload was served in full, but the lowest later seconds had 82%, 92% and 72%, up to 9 s later.
One second before the first overload had 92% too. So recovery within 2 s is still not shown, and nothing was changed.
Such dips were later traced to [single slow polls](bugs/slow_poll_refuses_unary_calls.md), which need no overload.

## Twice the capacity on five machines

Five four-core virtual machines ran `mail` on 100,000 groups at 60,000 a second, with 210,000 for 30 s. One run each.

The loop served peers before clients, but gave every queue one event in each iteration. One event is one socket read, and a client's holds
hundreds of requests. So an overloaded node kept admitting work while its peers' frames waited for over a second. That is past the times
at which entries are sent again, listed, marked and fetched, and at which leases lapse. **Now an iteration that peers' frames fill serves no
client,** up to seven times in a row.

| | Before | Peers first |
|---|---|---|
| Commits a second in the surge | 16,000 | 21,400 |
| Listed changes; fetches; reads that asked a majority | 3.7 million; 88,000; 120,000 | 9,000; 3,700; 1,600 |
| Dropped frames; most lagging groups | 1,152; 196,000 | 0; under 300 |
| From the end of the surge to the earlier share in budget | 6 s | 2 s |

Both served about 180,000 transactions a second, so that figure alone hides the fault: the reads that replace a refused write are cheap.

| Option | Verdict |
|---|---|
| Equal time for peers and clients | It delays votes, so leaders hedge and the node falls further behind. Not built |
| Refuse before decoding | Decoding and refusing were about 2% of the profile. Not built |
| A shorter wait in the client, or the newest request first | I expected the client's queue to set the recovery time. It drains in 2 s, and either change would fail closed loops. Not built |

## A burst is not an overload

A failover leaves the successor up to a second of requests. The 250 ms rule refused 31,000 to 51,000 of them, and two late ticks shrank the
write window, which refused 5,000 to 10,000 writes. Each refusal shrank a client's window, so the node then had spare time while requests
waited in the client, and the longest stall reached 5.9 s. [failover.md](failover.md) had found these rules right, because the loop really was
that far behind. But a queue of undecoded bytes costs nothing, keeps its order, and no longer delays peers.

| Rule | A burst | After that |
|---|---|---|
| A request's wait for the loop (`QueueDelayLimit`) | 1 s, for 3 s | 250 ms |
| The delay to a majority (`WriteWindow`) | 300 ms, for four ticks | 100 ms |

With the first alone, the successor's backlog ended 5 s after the cut instead of 6 to 7, and its worst second had a p99 of 3.7 s. With both, and on
other machines, it refused nothing.

## Overloads that outlast their cause

[speed.md](speed.md) has a `mail-write` run that stayed overloaded for three minutes, and suspects the hedges. To test that, five four-core machines ran
`mail-write` on 300,000 groups with a surge of 5 s. One run each, on two sets of machines whose hosts were busy.

| Build | Machines | Rate; surge | Served in the surge | In budget before | Afterwards |
|---|---|---|---|---|---|
| 8ee1b01 | 1 | 22,000; 48,000 | 37,000 | 41 to 94% | The same after 5 s, despite 11,000 hedges |
| 2865274 | 2 | 22,000; 70,000 | 51,000 | 90 to 99% | 70 to 85% after 6 s, and 90% after 25 s |
| 9e7f7c0 | 1 | 32,000; 70,000 | 51,000 | 70 to 94% | At most 54% for the remaining 32 s. b took over c's shards |
| a170208 | 2 | 32,000; 70,000 | 48,000 | 34 to 79% | 0% for 35 s. The shards of c and e moved and returned |
| 2865274 | 2 | 32,000; 70,000 | 43,000 | 12 to 40% | About 20,000 a second for 47 s. No shard moved. The host took 1.4 cores from b, which marked 199,000 groups and sent 170,000 fetches |
| 2865274 | 1 | 32,000; 70,000 | 57,000 | 51 to 83% | At most 58% for 47 s. Shards moved, and c marked 55,000 groups |

**So hedges alone do not sustain an overload, but a voter that falls behind does, and that is not fixed.** Leaders commit through the witnesses,
so the write window sees no delay and admits as much as before. The voter still gets every entry, and from one second of delay on also lists, marks and
fetches them. It needs more time for each write than it did before it fell behind. That fits the three-minute run, whose site c had slow syncs and fewer
iterations, though its counters of marks were not kept.

My wrong guess was that [shedding](slow-machines.md) caused it, since the one build without it had recovered. That build had a lower rate. 2865274 sheds nothing while
the cluster's rate is a quarter above normal. It helped in neither run at 32,000, and a later commit removed it.

Two remedies were untried at that point, and [the next section](#the-store-stalls-first) revises this diagnosis: shrink the write window for a full site's delay too, but only to the size at which that site last kept up; or put a
voter that is a second behind on standby, so that it gets the cheaper stream.

With a surge of 30 s to 63,000 a second on 100,000 groups, commits fell from 50,000 a second to about 28,000. Queueing widened the time between a
read and its commit, which caused a million stale refusals. The generator was probably saturated too, as a node that refused nothing had latencies of 10 s.

## The store stalls first

The same test was repeated with counters every 3 s, and with the control that it had lacked: no surge. Each row is one run of 0d62a62, or of a
prototype on 678c81d. Times count from the end of a 30 s warm-up, and a surge to 70,000 a second lasts from 6 to 11 s. Site c is a full site of every group.

| Change | Machines | Rate; surge | Result |
|---|---|---|---|
| None | A | 22,000; yes | 90% in budget 6 s after the surge, against 99% before. No failure, and no sample of `store_write_stalled` at c |
| None | A | 32,000; **no** | c's store was stalled from 25 to 49 s, with up to 1,083 unwritten batches. It then caught up |
| None | B | 32,000; **no** | c's store was stalled from about 10 s on. **Under 6% in budget from 31 s to the end** |
| None | A | 32,000; yes | c's store stalled at 16 s, b took c's shards at 19 s, and c marked groups in numbers only from 31 s. Its loop used 53% of a core in between |
| None | B | 32,000; yes | c's store stalled, and c marked 80,000 groups. No recovery; 101,000 failures |
| 1. No shedding if both loops use 60% and their request rates are similar | A | 32,000; yes | b fell seconds behind in the surge, and a took its shards. Recovered 42 s after the surge |
| 2. Also, leaders limit a surge while a voter is 50 ms late, to at least 1.1 times the earlier rate | A | 32,000; yes | The queues drained 8 s after the surge, and c marked nothing, but 129,000 failed. At 28 s c's store fell 1,114 batches behind, and the overload returned |
| 3. The same at 150 ms, and down to half of the earlier rate while a store's backlog exceeds 40% of its bound | A | 32,000; yes | c marked 16 groups, but e fell behind. 189,000 failures, at all sites; no stable recovery |
| The same | B | 32,000; yes | c marked none. 231,000 failures, at all sites. At 41 s c shed its shards, which overloaded b |

**So 32,000 a second is not 65% of these machines' capacity. It is at or above what c's checkpoints sustain,** and a surge only brings the stall
forward. The 50,000 of a short surge are absorbed by the memtables. Checkpoints also grow as the groups do: at a constant rate, c's page files grew
by 40 MB a second at first, and by 70 later.

The order is: the store stalls, and unwritten batches fill the heap, which takes young pauses from 20 ms to between 100 and 1,000. At `maxBufferedBytes` the
voter drops accepts and stops renewing its leases. Marks and fetches follow, and add to its load. A voter whose loop falls behind in the surge, as b did, is a second way in.

A stalled checkpoint has eight threads, and used less than one core. In a wall-clock profile its helpers waited for the monitor of `SegmentWriter` for 46% of
their time, and for that of `BlockCache` for 28%. The holders write to new pages of the page cache or of the block cache. In a CPU profile, 37% of the
checkpoint was the kernel zeroing those pages, four fifths of it for the file writes. That is about 300 MB a second, which suggests that the hypervisor
backs memory on first use. This was not verified, so other hardware may stall later.

**No prototype was kept.** Pushing back kept c's log complete, but spread one node's shortage to every site's clients, and on B more than doubled
the failures. A slow machine was not tested with them. My wrong guess was to treat this as a problem of admission after the first control had shown the stall.

Untried, in the order that I would try them:

- Write a full segment buffer outside the monitor, and copy into the block cache outside its monitor. Or write segments with direct I/O, which needs a
  second channel, because reads of pages are not aligned.
- Put a voter that drops accepts on standby until its store has caught up, so that it gets the stream instead of single fetches.
- Prototype 1 alone, at a rate that the store sustains. Shedding overloaded the successor in two runs, one of them despite that rule.

67faaa6 has the prototypes, and the next commit removes them.
