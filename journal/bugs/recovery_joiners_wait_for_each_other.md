# recovery_joiners_wait_for_each_other

**Found by** simulator seed 52181. It was not reproduced on real processes.

**How it showed.** Two joining members of a recovery had damaged disks. Each waited for ever to compare its disk before the discard, and the recovery never ended.

**Cause.** In a recovery the comparison needs every source, which includes the joiners. A node that discards its disk answers no such request.

**Fix.** `ReleaseCheck` goes on without a joiner that has never answered it within ten leases.

**Cost.** Groups that only that joiner has are saved needlessly.

**Test.** `DiskDiscardScenarioTest.twoJoinersOfARecoveryDiscardTheirOldDisks`.
