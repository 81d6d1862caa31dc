# large_message_serializes_retries

**Found by** an independent model reading the queue code. It was shown in a unit test, and not on real processes.

**Symptom.** After an outage of 500 receivers, a group that had also sent one message of 1 MiB retried them one at a time: one round trip for each.

**Cause.** Each retry took the size of the sender's largest message from the budget for retries, which is 2.5 MiB at the smallest heap.

**Fix.** A stream records the largest message that was listed for its own receiver. A read of the outbox still reserves the sender's largest, so the memory bound is the same.

**Cost.** Four bytes for each stream.

**Test.** `OutboxDispatcherTest.largeMessageDoesNotSerializeTheRetriesToOtherReceivers`.
