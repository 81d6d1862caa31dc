# learner_trims_after_failed_row_transfer

**Found by** the simulator, with seed 101001048 of the default mix. It was not reproduced on real processes.

**How it showed.** All voters of a shard were rolled back while a learner waited for the rows of a group. The learner had the only copy of three later entries. It trimmed two of them, and saved only the third.

**Cause.** A replica withholds stable positions while it fetches rows, and logged the highest one when the transfer ended. It did so also if the transfer had failed, because the sources
had lost that history or the shard had a new generation.

**Fix.** A learner logs that position only if it has the rows. Otherwise it forgets it, as in a restart, and the comparison before its discard saves the entries.

**Test.** `ExemptLossScenarioTest.learnerWithoutRowsSavesTheEntriesThatAllVotersHaveLost`. The seed passes too.

**Cost.** After a failed transfer, a learner keeps the group's entries until it receives a stable position again.

**Remaining limit.** A voter without rows still trims at the end of a failed transfer, like a witness that had received the position before the loss. The checks excuse that.

**Failed attempt.** Keeping the entries only if no source is left made the seed pass, but not the script. A transfer can end in other ways, such as with a new generation.
