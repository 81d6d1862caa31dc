# forced_start_discards_logged_entries

Also `recovery_lists_no_affected_groups`, which has the same cause.

**Found by** the simulator's check `unsaved commit`, and by an independent model testing recoveries.

**How it showed.** A group whose current rows were lost went on from older rows or from none. The later entries that a witness or a tail still held were discarded with no copy, and nothing named the group.

**Cause.** A recovered state looked like any later state. Only the member that decided knew better, and each other one discarded its entries in an ordinary skip.

**Fix.** The state records the recovery: its position, and that of its rows (`LastRecovery`). `ReplicaLog.applyRecord`, which every skip passes, saves what the replica has beyond those rows as a `lost_rows` copy.
`kopra group list --lost-rows` lists the groups with that record, until a restore or a deletion changes their reset token.

**Rejected.** A saved copy without pages for each affected group. The heap holds every copy's record, and a recovery can empty millions of groups. The state is replicated for free.

**Not covered.** Rows and [long logs](clean_restart_drops_lost_rows_copies.md) are saved in the background, so a restart or a full disk can lose that copy.
A group that has lost its latest commits entirely is not listed, since no survivor knows of them.

**Cost.** About 20 bytes in the state of such a group, from cluster version 3. Several replicas may save the same entries.

**Tests.** `ExemptLossScenarioTest.forcedStartSavesAnEntryThatIsOnlyInTheTailOfARestoredDisk`, `RecoveryForkScenarioTest` and `DiskDiscardScenarioTest.listingNamesTheGroupsThatARecoveryHasEmptied`.
