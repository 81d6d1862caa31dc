# Queues

## Problem

A message commits with its sender and must be applied once, in order per (sender, receiver). One message may have 10,000
receivers, an outbox may hold millions of messages for a receiver that is down, and neither may delay other receivers or
grow the heap.

## Layout of the outbox

The layouts were compared by reasoning; only the last was built.

| Layout | New messages | Backlog of one receiver |
|---|---|---|
| Rows by sequence, with a bitmap of delivered receivers | One scan from a cursor; a fan-out is one row | Each lagging receiver scans every other receiver's backlog |
| Rows by (receiver, sequence) | Every commit needs a pass over all receivers with a backlog | One range |
| Both: the payload by sequence, and an empty row by (receiver, sequence) | One scan of the payloads, which name their receivers | One range |

The price is two rows for a message with one receiver, and two reads on a worker before it is sent. A payload with
several receivers has a separate count row, so that cleanup never rewrites the payload.

The group's state holds the first and last position with messages. Without the last, every commit to a group with one
stuck message would start a read. Without the first, every send would scan the tombstones of all earlier ones.

## One message per call

A batch per receiver would save entries, but a timeout would not say which handler was slow, and limits and failures
would need nested transactions. Each delivery is its own call and position, and a sliding window per pair (32 messages
at first, up to 1,024 or 2 MiB) provides the throughput. After a failure the stream waits for its outstanding calls and
starts again from the first unacknowledged message.

Calls can overtake each other, and a high-water mark alone would then drop the earlier message as a duplicate. So each
delivery names its predecessor. With that check removed, 12 of the 21 dispatcher tests fail.

## Handlers that never return

The first design retried every failed delivery. The leader answers a slow handler with `PROCEDURE_TIMEOUT` and records
nothing, so an infinite loop would have blocked its pair forever, and taken another worker thread on every retry. A
dead letter on the first timeout is also wrong, because a paused process causes timeouts too. The sender counts: after
three timeouts of one message it marks the delivery, and the receiver stores a dead letter without running the handler.
On a real cluster, the message behind a handler that sleeps for 30 s was applied after 4.0 s.

## Memory

All senders of a node share a byte budget. One sender may use a quarter of it, and receivers whose last delivery failed
an eighth. Above 25,000 pairs, a pair that fails is dropped from the heap, and a second listing of the outbox finds it
again; the test for this runs with a limit of 40 pairs and 100 unreachable receivers.

Receivers that have not failed yet are not limited in that way. Many large messages to receivers that have just become
unreachable can hold their sender's quarter until their first timeout, which is 5 s at most.

## Cleanup

A receipt is attached to the sender's next write, and repeated in a cleanup call after 500 ms, which appends nothing if
the rows are already gone. A sender that commits every 30 ms got no extra entry in 100 sends. The delay was first 1 s.
That is also the time after which every full replica puts a group with a non-empty outbox in its work index, so each
send to an idle group would have paid for that index.

## Measurements

Five sites 30 to 90 ms apart on one 32-core machine that other work kept at a load average of 35 to 75. Single runs.

| Run | Result |
|---|---|
| `bench fanout`, 3,000 receivers, 20 s after 20 s of warm-up | 60,000 deliveries; p50 118 ms, p99 189 ms from the sender's commit |
| The same for 40 s, while three sites were killed and restarted, two of them down at once | 120,000 deliveries, each once; p99 494 ms, maximum 1.54 s |
| 100,000 messages for one receiver at a site 40 ms away (three sites) | 10.3, 9.7 and 9.7 s |
| One message to another receiver, sent behind that backlog | Committed and applied in 0.26, 0.28 and 0.24 s |

About 10,000 messages a second for one pair is close to what a window of 1,024 allows with a round trip plus a commit.
