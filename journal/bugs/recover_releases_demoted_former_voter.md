# recover_releases_demoted_former_voter

Open; no fix was built. It was found too late for one to be tested.

**Found by** an independent model testing the fix of [recover_during_move_empties_group](recover_during_move_empties_group.md). The build before that fix has it too.

**Symptom.** a1 lags while a group's full sites change from a and c to b and c. During a1's replacement, b and c lose their disks. `node recover --accept-data-loss` empties the group, although a1 runs and has older rows.
Without the move, those rows come back. A replaced a1 sets them aside, and a drained one drops them. It showed in 3 of 3 runs on real processes.

**Cause,** by reading. The joining member is a witness of the group, so it finishes without rows. That releases a1 before the new full sites list their sources.

**Likely fix.** Keep a former voter as a copy source until the shard's recovery ends. That changes the shard map's rules for joins.

**Test.** `LaggingRowsScenarioTest.majorityRecoveryUsesTheRowsOfAFormerVoterThatMissedItsDemotion`, expected to fail.
