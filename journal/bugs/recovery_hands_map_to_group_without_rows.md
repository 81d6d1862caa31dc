# recovery_hands_map_to_group_without_rows

**Found by** the simulator, with seed 95013232 of the default mix.

**How it showed.** After a rollback and `recover`, an empty node was never admitted, and no join ended.

**Cause.** The executor of a recovery handed the map over once the system shard had a majority of voters and no joiner. The join that made this majority was a witness's, which decides nothing on rows.
The only full replica of the system group was behind the witnesses' stable position. The next joiner recovered the rows, but no map could make it a voter.

**Fix.** While the system shard is still recovering, the executor hands over only after a current read of the system group has succeeded in the shard's present epoch.

**Test.** `FailingSeedScenarioTest.recoveryKeepsItsExecutorUntilTheSystemGroupHasRows`. The seed passes too. It was not run on real processes.

**Cost.** One more map, if a site of the system shard is still vacant at the hand-over.

**Wrong guess.** Waiting for the join of a site that stores rows is not enough: only a majority of those sites is full for the system group.
