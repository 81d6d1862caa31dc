# failed_transfer_undo_loses_message, concurrent_moves_duplicate_shared_mail

**Found by** independent models that tested [the earlier](concurrent_moves_duplicate_shared_mail.md) [fixes](move_undo_deletes_last_copy.md).

**How it showed.** A failed COPY or MOVE between accounts deleted its copies. A session that had seen one, and expunged its original during that commit, lost the message.
Of two concurrent MOVEs of a message, the loser kept its copy.

**Cause.** Copies were visible before the command's outcome was decided, and two groups have no common commit that could take them back safely.

**Fix.** A visible copy is never deleted. The copies go to a staging folder in a namespace that no command can name, and one MOVE inside the target account shows them.
A MOVE first claims its originals in their rows. Every other MOVE of a claimed message is refused, so the loser is known before it shows anything. An EXPUNGE ignores a claim: it is then ordered after the MOVE.

A staging folder is an ordinary folder, and a claim is an expiring field of a row. Release 0.6.0 ignores both, so neither needs a cluster version.

**Rejected.**
- Deleting the originals first, with a queued message that shows the copies. The staging folder would then hold the only copy, and could never be collected by age.
- Deleting claimed originals without a check of the rights. That avoids a duplicate after a revocation, but changes a folder after the revocation was acknowledged. [The revocation now waits](revocation_during_move_leaves_both_copies.md).

**Other places.** The undo of a COPY of over 1,000 messages inside one account had the same window. Its commit now keeps a copy that holds the last reference to its content.

**Not covered.** A failure between showing the copies and deleting the originals leaves both, and answers `BYE`. See [imap_command_is_partly_applied](imap_command_is_partly_applied.md).

**Cost.** Three more commits for a COPY, and four more for a MOVE. After a server's crash, its claims block MOVEs for 2 minutes, and its staged copies count towards the quota for at least an hour.

**Test.** `CommandFailureTest`: `failedTransferShowsNoCopyAtAnyTime`, `secondMoveOfAClaimedMessageIsRefused`, `moveOmitsAMessageThatAnotherMoveHasTaken` and `undoOfACopyKeepsACopyWhoseOriginalIsExpunged`.
