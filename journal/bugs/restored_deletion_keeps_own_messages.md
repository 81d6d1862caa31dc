# A restore to a deleted state made dead letters of the group's messages to itself

Found by an independent model testing queues. A group with 2,000 pending messages to itself was restored from a backup in which it was deleted.
It then had about 1,580 dead letters with its data.

## Cause

`Restores.switchSpaces` repeats the steps of a deletion, and [the fix for deletions](deleted_group_keeps_own_messages.md) added its step only to `ActionExecutor.deleteGroup`.

## Fix

The switch to a deleted state also discards the group's pending messages to itself, where it already removed the dead letters. A restore of a whole cluster
does neither, because it replaces the queues with those of the backup. A restore to a state that is not deleted still delivers the messages.
Only documenting the dead letters was rejected, since such a restore counts as a deletion in every other step.

The cost is one row in the switch's entry, if the outbox is not empty.

Test: `ResultEraserTest.restoreDiscardsAPendingMessageOfTheGroupToItselfOnlyIfItDeletesTheGroup`.
