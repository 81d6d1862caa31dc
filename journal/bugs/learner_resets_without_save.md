# learner_resets_without_save

**Found by** simulator seed 91001722. It was not reproduced on real processes.

**How it showed.** After a rollback of all voters, a learner discarded the last copy of their lost commits.

**Cause.** A lost map returned with the generation of the learner's copy, so that copy stayed in use. The learner then reset each replica that conflicted with its site's voter, and relied on that voter's saved copy.

**Fix.** It saves the replica first.

**Cost.** A fork during a move leaves one more saved copy.

**Test.** `FailingSeedScenarioTest.learnerSavesItsSideOfAForkBeforeItFollowsItsVoter`.
