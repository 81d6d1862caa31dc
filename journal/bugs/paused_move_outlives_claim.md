# paused_move_outlives_claim

**Found by** an independent model that read the mail server's transfers.

**How it showed.** A mail server was paused for over 2 minutes during a MOVE between accounts. A second MOVE took the message, and both got OK. A flag that was stored in that time was lost with the original.

**Cause.** Only competitors checked the claim's expiry. Its holder went on, and ignored the result of its deletion.

**Fix.** The commit that shows the copies has a deadline of half the claim. The folder's row lists its claims, and a command that overrides an expired one removes it there.
The deletion skips a message that no longer has its claim. If the folder has lost the claim and a message was not deleted, the session gets `BYE`. That check needs no clock.

**Not covered.** A pause after the copies are shown leaves both copies, as a crash there does.

**Ruled out.** A restore of either account during a transfer loses no original: each later commit names the folder's UIDVALIDITY, which the restore changes.
A restore of the target after the copies are shown equals a restore after the MOVE.

**Cost.** A claim also writes the folder's row. A MOVE whose claim takes over a minute gets `NO`.

**Tests.** `InterruptedTransferTest`: `moveThatIsPausedAfterItsClaimPublishesNoCopy`, `moveThatIsPausedBeforeItsDeletionDetectsAConflict` and `restoreDuringAMoveDeletesNoOriginal`.
