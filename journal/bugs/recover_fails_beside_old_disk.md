# recover_fails_beside_old_disk

**Found by** an independent model testing the fix of [restored_majority_sets_its_rows_aside](restored_majority_sets_its_rows_aside.md), which caused it.

**How it showed.** Three sites of five were lost, and a survivor had an old disk. `recover` timed out with "No node runs with the newest shard map".

**Cause.** That node waited for an intact majority, which the command had just declared lost. The command waited for the node.

**Fix.** The notification of `recover` forces an old disk that shares a shard with a lost member, so its rows are a source. The command's error names the executor and why it waits.

**Rejected.** Setting the disk aside, as 0.6.0 did. It may have a group's last rows.

**Cost.** All shards of that node get new reset tokens.

**Test.** `DiskDiscardScenarioTest.recoveryUsesTheRowsOfAnOldDisk`.
