# Client transport: batching, failure detection and outcomes

## Batching

A frame costs a node about 45 µs however many requests it holds, and the target is under 70 µs for a whole transaction.
So the number of frames that a client writes matters more than the client's own CPU time.

Options:

1. Write at the end of each event loop iteration. This batches only when the client is saturated.
2. Write when the previous frame is answered. Not built: responses come in any order, and a commit takes a WAN round trip.
3. A token bucket per connection: a burst of 4 writes, then one per 1.5 ms. A connection with nothing outstanding but
   watches writes at once, so a caller with one request at a time never waits. Chosen.

Measured with one client and one connection to a stub node in the same JVM that answers after 40 ms, in plaintext, with
300-byte procedure calls on a million uniformly chosen groups. Open loop, 3 s runs, alternated three times after a warm-up
run, on a shared 32-core machine with a load average of about 8. Option 1 is `batchInterval` = 0.

| Requests/s | Option | Frames/s | Event loop µs per request |
|---|---|---|---|
| 10,000 | 1 | 7,044; 6,848; 7,768 | 46.9; 40.1; 33.9 |
| 10,000 | 3 | 664; 667; 667 | 26.5; 26.7; 21.7 |
| 100,000 | 1 | 7,656; 7,648; 7,778 | 6.1; 5.6; 5.6 |
| 100,000 | 3 | 662; 663; 661 | 4.4; 3.7; 4.3 |
| 400,000 (one run) | 3 | 704 | 2.2 |

At 10,000 requests a second, option 1 would cost the node about 32 µs per request in frames, and option 3 about 3 µs.
The price is up to 1.5 ms of latency under load. Every request succeeded in every run.

The first plan was a pool of event loops. One loop carried 400,000 requests a second here, and more loops would mean
more connections and so more frames, so a client has exactly one and its routing state needs no locks.

## Detecting a silent node

These options were compared by reasoning, not measured.

- A timeout per attempt cannot tell a paused node from a request that waits for a turn or a lease, and resends most
  under overload.
- gRPC keepalive has a minimum interval of 10 s, and the transport answers it even if the node's event loop is stuck.
- Chosen: while requests are outstanding and no bytes have arrived for 300 ms, the client sends an empty batch, which the
  node's event loop answers. After 1 s of silence it closes the connection. Silence is counted in timer ticks, so a pause
  of the client suspects nobody, and part of a large response counts as bytes. Requests over 256 KiB use a second
  connection; behind one of them a probe would look like silence.

## Refused instead of unknown

Four rules keep a write without a majority from ending as unknown.

- A request stays in the client until its stream is established, so a dead node proves "not sent".
- After a node has failed a request, the client probes its idle connections to the other sites before it uses them. The
  first version did not. On a local five-site cluster with the client's site cut off, it took `NO_MAJORITY` from its own
  node, wrote the commit into a dead connection and had to report unknown; the commit then applied after the heal. The
  probe costs one round trip, on failover only.
- The last attempt before the deadline gets at least 1 s at the node. Stopping retries 1 s early would do the same, but
  wastes most of a short timeout. The call can therefore return up to 1.6 s late.
- The reported error is the most informative one, not the last: `NO_MAJORITY` outranks a refused connection.

The exception is an id that the caller supplies. An earlier process may have sent it, so `NO_MAJORITY` decides nothing.

## One wake-up for each write

Each request woke the client's event loop, which put it in a queue and slept until the next paced write. While such a write
is scheduled, a request is now queued without a wake-up (`FlushScheduler`). It waits at most one interval, as before.

| `mail` at 20,000 a second, five clients on a four-core virtual machine, 3 ms between writes | Before | After |
|---|---|---|
| Wake-ups of the process's threads a second | 12,700 | 8,500 |
| Cores of the process | 1.12 | 0.94 |

The two were switched every 10 s in one run, four times each. On another machine, in consecutive runs, they were 19,000 against
10,600 wake-ups, and 1.02 against 0.71 cores.

## A client that outlives its cluster

After a restore into a new cluster at the same addresses, a running client kept its old positions, and its watch skipped changes with no error (audit.md).

| Option | Verdict |
|---|---|
| Document that applications must restart | The first proposal. It leaves a wrong result under default settings |
| The response names its cluster, and the client checks it | Too late for a commit, which has run by then on a base position of the old cluster |
| A header when the stream opens | A stream can open while its node is still empty, or before the client has a map |
| A field in each request | It would also serve `Execute` and `Watch`, but every request would carry, parse and forward the id |
| **A field in each batch** (00c811b) | Chosen. One comparison for each batch |

None of the others was built or timed. The refusal is `PERMISSION_DENIED` without a position, which ends a watch and leaves an earlier copy of a commit
undecided. Callers that send no id are not protected, nor is a client in the round trip before it gets its first map.

## Framed streams

The client has left gRPC, and shares the node's pacing rule: one bucket for all its connections, 16 flushes and then one a millisecond. [reactor.md](reactor.md) has the figures.
It has no fallback for a node that serves only gRPC, which would be a second transport for the length of one upgrade.
