# imap_command_is_partly_applied

**Found by** the model that designed the mail server's batches.

**How it shows.** A command on over 1,000 messages can fail between two batches. A MOVE between accounts can fail after it has shown its copies.

**What is fixed.** Such a command answered NO, which states that nothing has changed. It now gets `BYE`, as after an unknown outcome, and the client reads the folders again.
A COPY between accounts [shows nothing before all copies are stored](failed_transfer_undo_loses_message.md). RFC 3501 and RFC 6851 allow a partial STORE, EXPUNGE and MOVE.

**Failed attempt.** One commit for any number of messages, with the changes left out of the result. On a loaded machine, a COPY of 4,096 messages took 0.9 s, and one of 32,768 took 3.6 s,
during which the account took no other write. One of 65,536 was refused at the limit of 100,000 mutations. So a large folder could never be copied, emptied or deleted.

**Not built.** An intent row that every later call of the account completes first. Each read would have to apply it too, and a server or node of 0.6.0 would not. Between accounts, a queued deletion of the originals
would have to skip the check of rights, or could still be refused.

**Test.** `CommandFailureTest.partlyAppliedCommandIsNotRefused`, and `failedMoveOfSeveralBatchesMovesNothing`, which is expected to fail.
