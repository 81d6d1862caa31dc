# timed_out_reads_leak_pins

**Found by** an independent model testing read-only transactions under pauses.

**Symptom.** A full site paused four times for 0.9 s, under a client at a witness whose reads time out after 250 ms. For the next 10 minutes, every
read-only transaction of that client failed with `OVERLOADED`.

**Cause.** A first read creates its pin whether or not its response arrives. The witness dropped the late responses, so nobody knew the pins' ids, and
they filled the connection's share until their idle timeout. The Java client lost pins too: in a late response, after a failed read that had adopted one, and when a release took over 500 ms.

**Options.**

| Option | Problem |
|---|---|
| A short timeout until a pin's second use, as the report suggests | Ends a transaction that reads once and then computes |
| Evict the oldest idle pin of a connection at its limit | The same, for a client that really has 1,024 open |
| Release at each hop that drops a response | Misses a lost frame |
| The client renews its pins | Helps no other client |
| **The client's node confirms each pin that it has passed on** | Chosen |

**Fix.** `ConnectionPins` confirms the pins that are still open, every 5 s and until it succeeds. A pin that is neither used nor confirmed for 30 s yields its
slot on demand, as one of a closed connection does. It does not expire, so a partition between the two nodes ends no transaction. A confirmation has a flag
of its own: as a plain read it would move the pin back from a connection that has since taken it over.
The Java client releases the pins that reach no reader, and repeats a release for a minute in the background.

**Remains.** A gRPC client that gives up a first read which its own node has [already answered](cancelled_grpc_read_leaks_pin.md) cannot learn the id. That pin stays until its connection closes, or for 10 minutes.

**Cost.** One message for a read-only transaction that is open when the timer fires.

**Tests.** `ReadLimitScenarioTest.pinThatNoClientHasReceivedYieldsItsSlot`, and in `TransactionTest`: `releasesThePinOfALateResponse`, `releasesThePinOfAFailedFirstRead`
and `repeatsARefusedReleaseAfterItsTransactionHasReturned`.
