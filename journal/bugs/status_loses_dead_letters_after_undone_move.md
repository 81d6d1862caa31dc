# status_loses_dead_letters_after_undone_move

**Found by** an independent model testing membership changes.

**How it showed.** `status` counted 276 of 300 dead letters after a drain was undone.

**Cause.** A node dropped the counts of a shard when another began to join. A return changes no replica, so nothing counted them again.

**Fix.** The node remembers the shards whose dead letters it has dropped or skipped, and scans its headers again when it serves one of them.

**Rejected.** A scan after every change of the map, which costs also without dead letters. Keeping the counts of all shards, which become stale.

**Cost.** A paced scan after such a return, during which the count is a lower bound.

**Test.** `DeadLetterScenarioTest.deadLettersAreCountedAgainWhenAMoveReturnsToItsFormerVoter`.
