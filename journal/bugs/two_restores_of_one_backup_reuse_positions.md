# two_restores_of_one_backup_reuse_positions

Ended in 0.6.0, where [history ids](../history-ids.md) replace position jumps.

## How it showed

An independent model testing the operator's tools restored one backup into a new cluster, discarded that, and restored it into another. Both gave their first write the same position.
A commit with the first cluster's position as its base succeeded on the second.

## Cause

A restore jumps to the higher of the time and the backup's position plus 10^12. The design relied on the time to separate two targets. But a source that was itself restored or recovered is ahead of the time,
by 12 or 231 days, and then both targets jumped to exactly the same value.

## Fix

`Positions.computeJump` rounds a jump up to a multiple of 10^12. A position so keeps its cluster's creation time, modulo that step. Group restores and a client's own `min_position` use the same function.
A jump that would pass 2^53 is not rounded.

| Rejected | Why |
|---|---|
| Add the time modulo 10^12 in the command | A resumed restore would jump again, and every ordinary restore would jump up to twice as far |
| Add the backup's age | Two scheduled restores of different backups have nearly the same age |

## Limit

Two targets can still meet if their creation times differ by a multiple of 10^12 microseconds (11.6 days), to within one microsecond for each commit of a group. Both must also jump to the same multiple, as they do if the backup is ahead of their clocks.

This stayed open in 0.5.0. Neither cluster knows of the other, so a random or hashed offset would only move the collision to other pairs, with the same probability: about one in a million for a group with a million commits.
A fix needs the cluster's id beside each base position. The Java client sends it, and another cluster refuses that client.

**Cost:** such a jump is up to 10^12 longer.

## Tests

`PositionsTest.twoClustersThatRestoreOneBackupKeepDifferentPositions`. `MapEditorTest.twoClustersCreatedOneMinimumJumpApartDifferAfterRestoringOneBackup` is expected to fail.
