# recover_releases_demoted_former_voter

**Found by** an independent model testing the fix of [recover_during_move_empties_group](recover_during_move_empties_group.md).

**Symptom.** a1 lags while a group's full sites change from a and c to b and c. During a1's replacement, b and c lose their disks. `node recover --accept-data-loss` emptied the group, although a1 ran and had older rows.
Without the move, those rows came back. It showed in 3 of 3 runs on real processes.

**Cause.** The joining member is a witness of the group, so it finishes without rows. That released a1 before the new full sites listed their sources.

**Fix.** A recovery records the members that have data of the shard in `Shard.recovery_source_ids`. They keep the shard, and are copy sources, until its last join ends or they are lost themselves.

| Option, by reasoning | Why not |
|---|---|
| End a move's join only with the last join of the recovery | With three sites and one node that never returns, the shard would have one voter |
| Release the former voter once a majority has copied | With five sites, that majority's only full replica may be a survivor that lacks rows |
| Also record the members that are admitted later | They hold only copies of the recorded sources, and each one that fails would need another `node recover` |

**The test of the open bug was wrong.** It still failed with the fix. Its message filter captured a field that the test reassigned, and it let catch-up messages pass.
So a1 had learned of its demotion and dropped the rows before the loss. A test that is expected to fail should assert its precondition, as this one now does.

**Tests.** `LaggingRowsScenarioTest.majorityRecoveryUsesTheRowsOfAFormerVoterThatMissedItsDemotion`, and its variants with a killed and a rebooted former voter.
Without the recorded sources, each reads 0 of 12 writes.
