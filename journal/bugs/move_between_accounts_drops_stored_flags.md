# move_between_accounts_drops_stored_flags

**Found by** an independent model testing the mail server's transfers.

**How it showed.** A STORE was acknowledged while a MOVE to another account ran. The moved message lacked that flag.

**Cause.** A copy had the flags of the MOVE's first read, and nothing stopped a later change of the original.

**Fix.** [The claim](failed_transfer_undo_loses_message.md) returns the current flags, and the commit that shows the copies uses them. A change of a claimed message's flags is refused. The server repeats it for 3 s, by when the message is usually gone, and then answers `NO [INUSE]`.
Without that wait, the tester's STORE failed whenever it met the claim.

**Rejected.** A STORE on the staged copies for each distinct set of flags, which could outlast the claim. Ignoring a STORE after the claim, which loses it if the MOVE then fails.

**Cost.** For 2 minutes after a crash, such a STORE is refused, and a FETCH that would set `\Seen` gets `BYE`.

**Test.** `CommandFailureTest.moveKeepsEachAcknowledgedFlag`.
