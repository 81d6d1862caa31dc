# large_messages_exhaust_heap

Found twice, by independent models testing queues and memory limits.

## How it showed

Ten messages of 1.2 MB, each a conditional write of 100,000 steps for 60 receivers, ended nodes with `OutOfMemoryError`. The messages are durable, so it
happened again after a restart with no client.

## Cause

A decoded step takes up to 25 times its encoded size. The sender's budget and the receiver's admission both counted encoded bytes, while each
delivery in flight was a decoded copy.

## Fix

A conditional write now stays encoded from the outbox row to the job that evaluates it, so both budgets count what is on the heap. `EncodedOutboxMessage`
reads the stored bytes of an `OutboxMessage` with that one field as bytes, so no format changes and old backlogs are covered. The sender counts the
fields without decoding them, and a delivery whose decoded size is large needs the same permit as a client's large write.

Rejected:

- Charging the decoded size to both budgets. One message would take a whole budget, and each hop would still decode it.
- Assuming the worst expansion instead of counting. Every message above 10 KB would then wait for a permit.

With a heap of 345 MiB, the original 600 deliveries took 53 s, and three times as many took 167 s. No node exited. [memory-bounds](../memory-bounds.md) has the peak heap of later runs.

## Other places

| Place | Was | Now |
|---|---|---|
| A broadcast's payload | Kept its whole row, with up to 10,000 receivers, and was charged without them | Is copied |
| A procedure's messages, and so a child process's reply | No limit on fields | The 1,000,000 fields of a request, for all conditional writes of a transaction. That did not bound [concurrent replies](procedure_writes_exhaust_heap.md) |
| The entry that a new sender keeps until its turn | 50,000 senders of 16 KiB | An eighth of the budget; later senders read their outbox |
| `Sender.startQuery` | One listing for each 256 KiB of the budget, though one may read 16 MiB and create 20,000 streams | One for each 8 MiB, and at least two |
| Timed-out writes at a leader | Stayed in the replies and in the queues for permits, uncounted | Are dropped at the next tick |
| Replaying a dead letter, and a backup's export | Decode one message at a time, in a job whose reads are metered | Unchanged |

An alternative for timed-out writes was to let the call drop its request when it ends, which covers every holder at once. It was given up, because a call
may be routed after it has timed out, and would then be forwarded empty.

## Cost

Each receiver's leader copies and decodes the message on a worker; the sender makes one more copy for each read. A procedure that enqueued conditional writes of
over 1,000,000 fields now fails with `LIMIT_EXCEEDED`, as a client does. The peer message `Delivery` has changed.

## Tests

`OutboxDispatcherTest`: `keepsAConditionalWriteEncodedAndStatesItsDecodedSize`, `limitsTheEntriesThatWaitingSendersKeep`, `limitsTheListingsThatRunAtOnce`.
`WriteMemoryScenarioTest`. `BufferedTransactionTest.limitsTheFieldsOfAllMessagesLikeThoseOfARequest`.
