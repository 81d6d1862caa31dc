# upgrade_keeps_pending_own_messages

## How it showed

An independent model testing the operator's tools deleted a group on 0.2.0 while it had messages pending for itself, and upgraded. The messages became dead letters, so the deleted user's data stayed.

## Cause

A deletion now discards such messages, and the repair erased the dead letters that 0.2.0 had already made of them. Neither covered messages that were still pending at the upgrade, or dead letters that came back from a backup.

## Fix

A group's own message never becomes a dead letter while the group is deleted, and a restore omits such dead letters. `Inbox.isOwnMessageOfDeletedGroup` is the rule for both the repair and the restore.

## Limit

A group that 0.2.0 deleted and that is written again before the delivery still receives those messages, as it did on 0.2.0.

## Tests

`ResultEraserTest.discardsAnOwnMessageThatADeletionByAnEarlierReleaseHasLeft` and `restoreOmitsTheDeadLettersThatAnEarlierReleaseMadeOfOwnMessages`. The tester's script holds on real processes.
