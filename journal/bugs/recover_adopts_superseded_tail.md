# recover_adopts_superseded_tail

## How it showed

A model found it by reading, while it fixed [recover_applies_tail_to_emptied_group](recover_applies_tail_to_emptied_group.md). No seed showed it, but two scripted schedules did. A leader stops with five writes that only it has
accepted. Its successor commits another write at the first of those positions, and then the majority is lost. After `node recover` the group had that write and the last four of the five: a state that never existed.

## Cause

A deposed leader keeps its tail until an `Accept` of a higher ballot replaces it. That is safe while a majority exists, since every majority has such an accept and outranks the tail. The survivors of a lost majority
may have only learned the other entry, which does not change their accepted ballot.

## Fix

A replica discards its tail once it has proof that a different entry was chosen in it.

| Proof | Where |
|---|---|
| It learns that entry | `Replica.findSupersededPosition` |
| During a recovery, another survivor has committed that position with a different state | The joining member sends that state with its pull (`CopyPage.findChosenState`), and `CopySource` compares it before it copies anything |

The first row alone was the first attempt. It missed the schedule with two survivors, in which the joining members took the entry from one and the tail from the other.

The record has an empty copied tail, so earlier WALs replay as before. It also has a promise of the higher ballot, so the deposed leader cannot propose those positions again.

Rejected: dropping every tail whose ballot is below another survivor's promise. Failed elections raise promises too, and such a tail may hold acknowledged commits.

## Limits

The second row first missed two different entries with equal states. The guess that a state rarely repeats was wrong: see [recover_joins_tail_with_named_ids](recover_joins_tail_with_named_ids.md).
By reading, it still misses a witness that has already dropped the entry.

**Cost:** a replica that learns entries inside its tail compares them.

## Tests

`PositionScenarioTest.recoveryDoesNotAdoptATailThatFollowsAReplacedEntry` and `recoveryDoesNotJoinTheTailOfOneSurvivorToADifferentEntryOfAnother`.

## The witness that has dropped the entry

That case cannot occur. A witness drops an entry only at a stable position. If no survivor has rows there, the group's rows are lost, and the recovery skips past every log.
If one has, those rows name the entry, and a tail is applied only to the history id that it follows. `recoveryDoesNotAdoptATailWhoseReplacementOnlyAWitnessHasCommitted` scripts the first case, and needed no fix.
