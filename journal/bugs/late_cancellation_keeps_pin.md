# late_cancellation_keeps_pin

**Found by** the model that fixed [cancelled_grpc_read_leaks_pin](cancelled_grpc_read_leaks_pin.md), by reading. **Partly fixed.**

**Symptom.** A gRPC client cancels a read-only transaction's first read after the node has answered it. The pin stays until the connection closes, or for 10 minutes.
After 1,024 of these, the connection's first reads fail with `OVERLOADED`.

**Cause.** The node checked for a cancellation only when the event loop produced the response. The response can then wait for the socket's thread and for flow control.

**Fix.** An `Execute` call keeps the release of its new pin, and runs it if gRPC ends the call as cancelled. gRPC does that until it has written the call's status, without which the client gets no response.

**Remains.** A client can discard a response that the node has written, or cancel an `ExecuteBatches` stream with responses in transit. To the node, that client is the same as one that
has read once and now computes. These options were compared by reasoning:

| Option | Problem |
|---|---|
| Release on a `RST_STREAM` frame for a stream that has ended | A client that already has the response in its transport sends none, and one may follow a response that was delivered |
| Confirm a gRPC client's pin only at its second use | Any client at its limit then ends other clients' transactions that have computed for 30 s |
| The same, but evict only for the pin's own connection | Still ends valid transactions, also when other clients have filled the node's table |
| The client chooses the pin's id, and releases it after a cancellation | Complete, but a new API that each client must adopt |

The Java client releases the pins of late responses itself. Another client can do the same, or close its connection, which frees the slots.

**Cost.** One release for each such read.

**Tests.** In `KopraServiceTest`, `releasesThePinOfAReadThatIsCancelledWhileItsResponseIsUnsent` fails without the fix, and `releasesThePinOfAReadThatIsCancelledAfterItsResponseIsSent` is the known bug.
On real processes, a first read after 1,030 cancellations with a closed stream window got `OVERLOADED` before the fix, and succeeds after it. With an open window it still gets `OVERLOADED`.

**A race in another test.** `StalledStreamEvictorTest` timed out once during this work. A large response counts twice while it is sent, and the test could take its baseline then.
A delay in one send and slower polling reproduced that with this fix disabled; a delay alone did not. The test now waits for the socket's thread before it takes the baseline.

**No fix of the remainder is possible in this API.** Let a client open 1,024 pins and send one more first read. In one run its gRPC library has discarded the responses, and in the other it has delivered them. The node receives the same bytes.
To admit the read, it must end a pin that the second run may use next, or exceed the limit. The same holds for any higher limit, and pins without a limit would let one connection fill the heap.
