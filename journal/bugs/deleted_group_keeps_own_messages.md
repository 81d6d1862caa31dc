# A deleted group's messages to itself became dead letters

Found by an independent model testing queues. A group enqueued 100 messages to itself and was deleted. Up to 100 dead letters then had its data.

## Cause

A deletion keeps the outbox, and each message to a deleted group becomes a dead letter because "it is its sender's data". That reason fails if the sender is the
receiver. A group that was written again in between even applied the old messages to its new rows.

## Fix

The deletion raises the group's high-water mark for itself to its own position, so its earlier messages count as applied and take no entry. A check in each delivery
would also work, but must allow for the positions that a recovery reuses. Removing the messages from
the outbox in the deletion was rejected: their number is unbounded, they may have other receivers, and some are already in flight.

`ErasureRepair` ([the scan](deletion_keeps_results_aliased_header.md)) removes the dead letters that 0.2.0 made: those from the group itself with the error for a deleted receiver.

The simulator's queue check now cancels a group's pending messages to itself at its deletion. Applying one later, or keeping it as a dead letter, is a violation.

## Not changed

A message to another group is that group's once its transaction has committed, whether it is applied or becomes a dead letter. So if two groups are deleted while
one has messages for the other, the receiver gets dead letters, and a second deletion removes them. The same holds for dead letters from before the sender's deletion.
Dropping a message whose two groups are deleted was considered again, and rejected. It may be the only record of a transfer, and the result would depend on whether it arrived before its sender's deletion.
[A later sweep](deleted_groups_keep_data_without_writes.md) discards such dead letters in either order.

Tests: `ResultEraserTest.discardsAMessageThatTheGroupSentToItselfBeforeItsDeletion`, `repairErasesWhatAnEarlierReleaseHasKept`.
