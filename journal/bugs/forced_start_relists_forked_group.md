# forced_start_relists_forked_group

**Found by** simulator seed 82007707. It was not reproduced on real processes.

**How it showed.** A forced node stayed `starting`, and its peers waited for the generation that needed its vote.

**Cause.** Its rows were behind the stable position, and only a source of another history had later ones. The group thus counted as not lost, and the only source was ignored.

**Fix.** That source has the higher priority, so the resync now [saves and resets the replica](forced_majority_commits_on_lower_side.md), and copies it.

**Wrong guess.** The first test passed without the fix, because a majority ran without the node, and its rejection moved the witness to the other side.

**Cost.** With a full disk, the node still waits, until it has space.

**Test.** `ForcedResyncScenarioTest.forcedNodeStartsIfOnlyAnotherHistoryHasRows`.
