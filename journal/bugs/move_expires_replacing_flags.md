# move_expires_replacing_flags

**Found by** an independent model testing the mail server.

**How it showed.** On real processes with round trips of 90 ms, the owner gave 512 messages distinct sets of flags while another user moved them to another account. The MOVE got `NO` without a fault, and the owner's STOREs got `NO [INUSE]` meanwhile.

**Cause.** The fix of `move_to_old_node_drops_flags` committed each distinct set of flags separately, after the claim. Those commits outlasted the claim's deadline.

**Fix.** One commit replaces all flags, with `StoreFlags.overrides`. A node of 0.6.0 ignores that field and changes nothing. `AccountTransfer` detects this from the returned rows, and only then commits each set.

**Cost.** A target on a node of 0.6.0 still takes a commit for each set. The upgrade procedure avoids that, since it upgrades the nodes first.

**Test.** `InterruptedTransferTest.moveStoresDistinctNewFlagsWithOneCommit`, and `moveKeepsNewFlagsIfTheTargetsLeaderRunsRelease06` for the old node.
