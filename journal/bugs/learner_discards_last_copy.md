# learner_discards_last_copy

**Open.** The fix below is [a patch](learner_discards_last_copy.patch), since its last change was not tested in time.

**Found by** the simulator's new check `unsaved commit`, in three existing scenario tests. It was not reproduced on real processes.

**How it showed.** All voters of a shard were restored from copies while the shard moved. The learner had followed three later commits, and was their last copy. When the shard got a new
generation, it deleted them, with no saved copy and no report.

**Cause.** `ShardCleaner` skipped the `ReleaseCheck` for a learner's copy, since that has no votes. But a new generation may lack commits that the copy has.

**Fix.** A learner's copy of an earlier generation is compared with a majority of the sources before its deletion. All its groups are compared, and each whose commits they lack is saved.

**Rejected.** Saving the whole copy. A plain reboot of a majority starts a generation too, and false copies block `erase-deleted` and `node replace`.

**Not covered.** A group that the voters write past the learner's position before the comparison, since logs of different lengths often show no conflict. The copy of a member that already joins the shard, or of a shard
in a recovery.

**Failed attempt.** The first version also compared a joiner's copy, and saved the commits in the cutover scenario. It stalled 2 of 1,000 runs with a loss (74000622, 74000369): a source answers only once it has
the new generation, which needed the joiner's vote, which waited for the comparison. To repeat it, wipe one voter of three and reboot another during a cutover. The patch skips the comparison for a joiner.

**Other places.** `ReleaseCheck` still omits a former voter's groups of an earlier generation, which is open.

**Cost.** After a new generation, a learner asks for the header of each group of its copy, and waits for a majority of the sources, before it copies the shard again.

**Test.** `ExemptLossScenarioTest.learnerSavesTheCommitsThatAllVotersHaveLost` is a `@KnownBug`, and passed with the first version.
