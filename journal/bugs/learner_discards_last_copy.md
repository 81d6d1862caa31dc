# learner_discards_last_copy

**Found by** the simulator's check `unsaved commit`, in three existing scenario tests. It was not reproduced on real processes.

**How it showed.** All voters of a shard were restored from copies while the shard moved. The learner had followed three later commits, and was their last copy. When the shard got a new
generation, it deleted them, with no saved copy and no report.

**Cause.** `ShardCleaner` skipped the `ReleaseCheck` for a learner's copy, since that has no votes. But a new generation may lack commits that the copy has.

**Fix.** A copy of an earlier generation is compared with the sources before its deletion, in all its groups. That holds for a learner, a joiner that was one, and a former voter.

**Rejected.** Saving the whole copy. A plain reboot of a majority starts a generation too, and false copies block `erase-deleted` and `node replace`.

**Failed attempt.** The first version stalled 2 of 1,000 runs with a loss (74000622, 74000369): a source answered only once it had the new generation, which needed the joiner's vote, which waited for the comparison.
A source now answers once its disk is verified. If it has lost commits, that only makes the comparison save them.

**Cost.** After a new generation, a learner asks for the header of each group of its copy before it copies the shard again. So does a former voter that has restarted since its cutover, in a shard with any generation.

**Tests.** `ExemptLossScenarioTest.learnerSavesTheCommitsThatAllVotersHaveLost` and `CutoverRollbackScenarioTest.cutoverAfterARollbackDiscardsTheLearnersCopy`.
