# recover_repeat_refused_after_rejoin

Open; no fix was attempted yet. A case that the fix of [replace_refused_during_recovery](replace_refused_during_recovery.md) misses.

**Found by** an independent model testing that fix, in 2 of 2 runs.

**Symptom.** While the lost nodes were being rebuilt, a repeat of `node recover --wait` said that one "answers and has its data, so it is not lost".

**Cause.** `NodeCommand.Recover.findLostIds` refuses any named member that answers under its id.

**To try.** Accept a member that joins a recovering shard, and do not declare it lost.

**Test.** `UnfinishedRecoveryTest.repeatedRecoveryIsAcceptedWhileALostNodeIsRebuilt` is expected to fail.
