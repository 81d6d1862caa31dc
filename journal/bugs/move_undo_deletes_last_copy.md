# move_undo_deletes_last_copy

A bug of the first fix of [concurrent_moves_duplicate_shared_mail](concurrent_moves_duplicate_shared_mail.md), which no release has.

**Found by** an independent model that read that fix.

**How it showed.** During a MOVE of 900 messages to another account, a second session expunged the originals of the copies that had arrived. The MOVE then deleted those 124 copies.

**Cause.** It undid each copy whose original its own commit had not deleted. It cannot tell a competing MOVE from an EXPUNGE that relies on the copy.

**Fix.** A copy is undone only if its original still exists, also when a COPY or MOVE fails. A MOVE that has lost an original to another session keeps its copies, and answers NO with that reason.

**Not covered.** The check and the undo are in two groups, so an original that is expunged between them is still lost. That takes a failing command, and a window of one commit. [Staging folders](failed_transfer_undo_loses_message.md) have since removed the undo.

**Cost.** The loser of two concurrent MOVEs has a duplicate, as after any failed MOVE between accounts. Removing it safely needs a record of why the original left.

**Test.** `AclTest.moveKeepsTheCopyOfAnOriginalThatAnotherSessionHasExpunged`.
