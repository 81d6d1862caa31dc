# recover_moves_position_backwards

Ended in 0.6.0, where [history ids](../history-ids.md) replace position jumps.

Found by an independent model testing membership changes.

## How it showed

A group was restored from another cluster's backup, and moved to position 1799417264478001. After its full replicas were lost and recovered, its next commit
had position 1000000000007, and reads of at least the earlier position were refused.

## Cause

A restore of one group keeps its jump in the group's state, which was lost with the full replicas. The recovery added only 10^12.

## Fix

No single source knows the lost offset in every case, so there are two.

- The time. A recovery raises the shard's offset to 2 × 10^13 above both its earlier value and the time in microseconds (`MapEditor.startRecovery`). A restore moves a group to
  the time, or 10^12 above its backup's positions, so this also covers a group that no survivor knows.
- The survivors. An entry that changes a group's offset goes to the witnesses, like one that changes its placement. A lost group keeps the offset at the end of the highest
  surviving log, also with a lagging replica's rows.

One case is left: every survivor missed the restore, and its `min_position` was over 2 × 10^13 above the time of the recovery. That takes a backup of a cluster
that was itself recovered in the last eight months, or a `min_position` that a program chose. The lost positions are refused.

No rule closes it. A restore must commit while a minority of the sites is cut off, and a recovery must work with only that minority. Its state, the shard map included, is then the same
for every `min_position` up to 2^53, so it would have to jump above 2^53 each time, where JSON numbers are not exact. Recording each restore in the shard map was first thought to be enough, but the
survivors miss that map too. Only a restore that waits for every site would do, and it would stop with one site down.

`PositionScenarioTest.recoveryPassesARestoreFarAboveTheTimeThatNoSurvivorKnows` shows the case, and is expected to fail.

Rejected: adding the time to the offset, instead of raising the offset to it. Clusters start at the time, so the fourth recovery would pass 2^53.

## Cost

Each recovery uses 2 × 10^13 of the 7 × 10^15 positions that are exact in JSON.

## Test

`PositionScenarioTest.recoveryPassesThePositionsOfARestoredGroup` and `witnessesGetTheEntryThatChangesThePositionOffset`, and `MajorityLossSimulationTest`.
