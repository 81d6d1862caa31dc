# concurrent_moves_duplicate_shared_mail

**Found by** an independent model testing the mail server.

**How it showed.** Two users moved one message out of a shared folder at the same time. Both got OK, and both had it.

**Cause.** `AccountTransfer` discarded the result of the originals' deletion.

**Fix.** It keeps only the copies whose originals its own commit has deleted. If that commit has an unknown outcome, all copies stay.

**Cost.** One more commit for the session that loses.

**Test.** `AclTest.moveOfAMessageThatAnotherSessionHasMovedLeavesNoCopy`.
