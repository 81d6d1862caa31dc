# concurrent_moves_duplicate_shared_mail

**Found by** an independent model testing the mail server.

**How it showed.** Two users moved one message out of a shared folder at the same time. Both got OK, and both had it.

**Cause.** `AccountTransfer` discarded the result of the originals' deletion.

**Fix.** A MOVE succeeds only if its own commit has deleted each original. Otherwise it answers NO, and names the cause.

**Failed attempt.** The loser first deleted its copies too, which [lost mail](move_undo_deletes_last_copy.md).

**Since then.** [A claim](failed_transfer_undo_loses_message.md) decides the winner before either shows its copy.

**Test.** `AclTest.moveOfAMessageThatAnotherSessionHasMovedFails`.
