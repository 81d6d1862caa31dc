# move_to_old_node_drops_flags

**Found by** an independent model testing the mail server, from the code.

**How it showed.** On real processes, the source account's leader ran 0.7.0 and the target's 0.6.0. A keyword that was stored while a MOVE copied the message got `OK`, as did the MOVE, and the moved message lacked it.

**Cause.** The newer flags went to the target as `CopyMessages.flag_overrides`, which a node of 0.6.0 ignores. Only the claim, at the source, detects such a node.

**Fix.** `AccountTransfer` stores the newer flags on the hidden copies before it shows them, which both releases execute. `flag_overrides`, which no release had, is removed. An old node also ignores `deadline_millis`: a MOVE that outlasts its claim then shows its copies, and gets `BYE` if another command has taken the claim over.

**Cost.** One commit if flags were stored during the copying. On a node of 0.6.0, one more for each distinct set: see `move_expires_replacing_flags`.

**Test.** `InterruptedTransferTest.moveKeepsNewFlagsIfTheTargetsLeaderRunsRelease06`.
