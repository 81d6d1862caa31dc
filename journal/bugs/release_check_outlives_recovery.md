# release_check_outlives_recovery

**Found by** reading `ShardCleaner` while tracing simulator seed 95012944, and shown in a script. It was not reproduced on real processes.

**How it showed.** A shard moved away from a node. Its full sites then lost their disks, and `recover` emptied a group. The former voter deleted the last rows afterwards, with no saved copy.

**Cause.** A `ReleaseCheck` omits stable groups if the shard's generation is unchanged at its start. This one waited for the lost voters' replies about another group, and finished in the recovery's generation.

**Fix.** A check counts only in the generation in which it started. Otherwise it is repeated, for all groups.

**Cost.** One more comparison if the generation changes between a move and the deletion.

**Test.** `LateDiscardScenarioTest.formerVoterRepeatsItsComparisonAfterARecovery`.
