# snapshot_read_needs_majority_after_jump

## How it showed

An independent model testing the position jumps rebooted all hosts, and later cut one site off. A running Java client's snapshot read there got `NO_MAJORITY`, although the site was current. Release 0.2.0 served it.

## Cause

The client sends its last position, which was from before the jump. A node could not turn that into a log position, so it made a current read. That was rare until [each reboot of a majority](k4_all_disks_rolled_back_reuses_positions.md) caused a jump.

## Fix

The map keeps each shard's last four offsets (`Shard.earlier_offsets`). A replica serves a position under one of them if it has committed that log position: it then has that commit, or the commit is lost.
A recovery clears the list, since it may give a group older rows than its log position implies.

The report suggested recording in each replica that it has been current since the jump. That misses every idle group, which is the usual case.

**Cost:** up to 34 bytes of the map for each shard. Four offsets keep a map of 8,192 shards within one row. A position from before more jumps, a recovery or a restore needs a majority, once for each group of a Java client.

## Replaced

Groups now [apply a jump with an entry](jump_read_precedes_tail_commit.md), so positions from both sides of it compare as numbers. The list and its cost are gone.

## Tests

`JumpScenarioTest.isolatedSiteServesAReadOfAtLeastAPositionFromBeforeTwoJumps`, and `isolatedSiteRefusesAPositionFromBeforeAJumpThatItsReplicaLacks` for the other side.
