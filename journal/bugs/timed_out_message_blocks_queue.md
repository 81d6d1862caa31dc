# timed_out_message_blocks_queue

Found by an independent model testing queues and procedures.

## How it showed

Eight senders each had a message whose handler always timed out, for one receiver. After 150 s there was no dead letter, the healthy messages behind them
were not applied, and clients' writes to the receiver took 7 to 10 s. One sender was enough with a `procedure_timeout_millis` of 5,000.

## Cause

The sender counted the timeouts, from responses with `PROCEDURE_TIMEOUT`. A delivery that had waited behind other slow handlers, ran in a child process or had a
long timeout passed its own deadline first. The sender got `OUTCOME_UNKNOWN`, and the later timeout was dropped.

## Fix

The receiver's leader counts (`queue/HandlerTimeouts`), whether or not the delivery still waits for a response, and makes the dead letter from the next copy. So every run of a
handler that times out is a step toward the end, whatever the deadlines are. The sender's count and its flag in `Delivery` are gone.

Rejected: deriving the delivery's deadline from the procedure timeout. No deadline covers a queue of any number of slow handlers.

The counts are on the heap, for the latest 10,000 such messages. A new leader of the receiver starts from zero, which only delays the dead letter.
Storing them would take an entry for each timeout.

## Other places

A client's forwarded call of a procedure had the same fixed 3 s. It now gets three procedure timeouts if that is longer.

## Cost

Clients' writes to the receiver still wait behind slow handlers until those have become dead letters: 5 to 9 s with eight senders.
With a procedure timeout above the default, a forwarded call whose frame is lost is retried later.

## Test

`DeliveryScenarioTest`, which replaces a test of the sender's count in `OutboxDispatcherTest`.
