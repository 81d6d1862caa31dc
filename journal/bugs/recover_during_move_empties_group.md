# recover_during_move_empties_group

Found by an independent model testing membership changes. Release 0.4.0 has it too.

## How it showed

a1 missed ten writes and was replaced by a2. While a2 copied the group from c1, b1 and c1 lost their disks. After `node recover` the group was empty,
although a1 had its rows at the stable position and a2 had the later entries. a1 then deleted its data instead of setting it aside.

## Causes and fixes

| Cause | Fix |
|---|---|
| A recovery did not [replay entries on lagging rows](join_waits_for_lagging_rows.md). The group was not lost, so a2 finished without rows, to get them by a snapshot. Its join released their only source | A recovery replays too. A join finishes without a group's rows only if they are lost (`CopyPage`) |
| Found while fixing that: a source's [superseded tail](recover_adopts_superseded_tail.md) was compared only with the other sources' commits. If the joining member alone had the chosen entry, it appended the rest of that tail | `findChosenState` includes the joining member's own replica |
| A former voter drops a shard at its release. A later map removes it, and by then its own map shows neither the shard nor the recovery | A join that ends during a recovery sets `Member.keeps_recovered_data` on a leaving former voter. `ShardCleaner` then keeps the shard, and `Runs.isDataRedundant` is false. It is also false if the member's last map is from the recovery |

Rejected: setting aside every shard with a `recovery_count`. A power loss of all sites raises it too, and no later removal would delete its data.

A drained node stays a member, and still drops the shards that it has released.

**Cost.** One optional field in the shard map. The operator deletes that `set-aside/`.

## Tests

`LaggingRowsScenarioTest.majorityRecoveryReplaysEntriesOnTheRowsOfTheFormerVoter` and `majorityRecoveryDiscardsATailThatOnlyTheJoiningMemberKnowsToBeSuperseded`;
`RunsTest.dataThatARecoveryHasReleasedIsNotRedundant`. With the replay but without the second fix, the second test's group had four writes of a deposed leader after its successor's write.

On real processes, all 110 rows were lost before the fix. With it, all were read, and a1 set its data aside.

## A lead that was no loss

`emptied_groups` was once 1 although the only user group was intact. A repeat showed the system group with the full sites b and c, which were both lost.
Its one row is the shard map, which every node also saves, and the next change of the map wrote it again.
