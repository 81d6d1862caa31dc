# A restore that was resumed after a recovery left the emptied groups empty

## How it showed

An independent model testing restores interrupted `restore --all`, erased two of three disks, and ran `node recover`. The resumed run reported success, and 20 groups were empty.

## Cause

An emptied group kept the id of its last restore, from a witness's header. So it told the resumed run that it was complete.

## Fix

The map that starts a recovery clears the run id of an unfinished restore. Deliveries stay stopped, that run cannot finish, and a resume starts a new generation, which no group has completed.
A restore of one group has no state in the map, so an emptied group also forgets the id of its last restore.

## Rejected options

- Only the second change. A command that survives the recovery has already passed those groups.
- Hashing `recovery_count` into the restore's id. A reboot of a majority raises it too, and the resume of a run whose response was lost would then discard later writes.

## Other places

A `create` could resume a cut from before the recovery, and copy emptied groups under the earlier time. The recovery now ends the cut. A restore that had finished stays finished.

If a majority's disks are rolled back instead, each group's restore id returns with its rows, so a resume is right. A command that outlasts such a rollback [repeats its pass](restore_skips_rolled_back_groups.md).

## Cost

After a recovery, a backup takes a new cut, and an unfinished restore verifies and restores everything again.

## Tests

`BackupChangesTest.restoreNeedsANewGenerationAfterARecovery`, `lossOfMembersEndsTheCutIfItStartsARecovery` and `finishedRestoreStaysFinishedAfterARecovery`. `RestoreRecoveryScenarioTest` covers one group.
