# large_message_redelivered_forever

Found twice, by independent models testing queues and slow links.

## How it showed

On a link of 2 MB/s, a message of 12 MiB was applied, and then sent again every 6 s forever. The small message behind it was never applied.

## Cause

Every delivery had a deadline of 5 s. The success came later and was dropped, and each retry carried the whole payload again.

## Fix

- The deadline adds the payload's time at 1 MB/s, as the forwarder's does.
- Any rate is too high for some link. So after a failure, a payload of 64 KiB or more is preceded by a probe: the delivery without its message, which succeeds
  if the receiver's high-water mark covers it. The payload follows only if the receiver answers that it lacks it. One copy that arrives, however late, is thus enough.
  An unreachable receiver also no longer gets the payload with each retry.

Rejected: doubling the deadline with each failure. The forwarder has a limit of its own, and each attempt until then would load the link with a whole copy.

## Cost

One more round trip for the retry of a large message.

## Tests

`OutboxDispatcherTest`: `sendsALargeMessageOnceOverASlowLink`, `sendsALargeMessageAgainThatItsReceiverLacks`.
