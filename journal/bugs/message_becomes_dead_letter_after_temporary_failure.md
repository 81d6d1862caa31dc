# message_becomes_dead_letter_after_temporary_failure

**Found by** an independent model that compared the manual with the brief.

**How it showed.** A message whose handler threw a retryable refusal, or was not installed yet, became a dead letter at its first attempt, and later messages passed it.

**Cause.** The receiver treated every error of a handler alike.

**Fix.** The sender marks a delivery `may_be_deferred` at its first attempt, and until the message is an hour old. The receiver then answers a retryable error without an entry, and the sender's usual backoff repeats the delivery.
Later messages of the pair wait behind it, and `status` counts them as queued.

| Option | Result, by reasoning |
|---|---|
| Repeat for ever | A misspelled procedure name would stop a pair of groups for good, and no command removes a queued message |
| Count attempts at the receiver or the sender | Both forget: a leader changes, and failed streams are evicted |
| The message's age (chosen) | It is stored with the message. After an outage of over an hour, a temporary refusal can make a dead letter at once |

**Cost.** A message to a procedure that does not exist delays its pair for up to an hour, and is evaluated once a second. A node of 0.6.0 ignores or omits the mark.

**Test.** `OutboxDispatcherTest.retryableRefusalDelaysTheMessageAndKeepsTheOrder` and `lastingRetryableRefusalMakesADeadLetter`.
