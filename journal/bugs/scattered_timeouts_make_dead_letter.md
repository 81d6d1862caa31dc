# scattered_timeouts_make_dead_letter

**Found by** an independent model that read the [deferral of messages](message_becomes_dead_letter_after_temporary_failure.md).

**How it showed.** A deferred message runs about once a second for up to an hour. Any three timeouts among those runs made it a dead letter.

**Cause.** `HandlerTimeouts` never lowered a message's count.

**Fix.** A retryable refusal resets the count, so only three consecutive timeouts make a dead letter. The hour still bounds a handler that alternates.

**Cost.** None.

**Test.** `DeliveryScenarioTest.timeoutsBetweenRetryableRefusalsMakeNoDeadLetter`.
