# revocation_during_move_leaves_both_copies

A bug of [the staging folders](failed_transfer_undo_loses_message.md), which no release has.

**Found by** the model that wrote the tests of the known bugs.

**How it showed.** A SETACL committed after a MOVE between accounts had shown its copies. The deletion of the originals was refused, and both copies stayed.

**Cause.** The deletion checked the rights again, when the MOVE could no longer be undone.

**Fix.** A deletion needs no right while the folder's row lists its claim. A change of the ACL commits at once, which refuses new claims, and is acknowledged when the earlier ones have ended.
After 3 s it removes them from the row, so no deletion without rights follows its OK.

**Not covered.** A MOVE that stalls for those 3 s still leaves both copies. Deleting the copy can lose mail, deleting the original breaks the acknowledged revocation,
and an unbounded wait lets a crashed server delay every revocation.

**Cost.** A SETACL or DELETEACL that meets a claim takes 0.2 to 3 s longer.

**Tests.** `InterruptedTransferTest.revocationWaitsForAClaimedMove`. `AclTest.moveWhoseDeletionOverlapsARevocationLeavesNoCopy` stalls the MOVE, and is expected to fail.
