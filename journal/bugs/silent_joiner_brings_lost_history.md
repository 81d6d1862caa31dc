# silent_joiner_brings_lost_history

**Found by** simulator seeds 94002175 and 93000049. It was not reproduced on real processes.

**How it showed.** A majority was rolled back while a member joined, and that joiner could not prove the rollback. The voters committed two writes. The joiner then became a voter with the longer log of the lost history, and rejected them, so they went to saved copies.
In the second seed the joiner had only a stable position, and the group needed `recover`.

**Cause.** Only the resync after a forced start listed the joining members.

**Fix, in part.** A resync without a verified majority also lists each joiner that ran when it answered the start-up check. The voters then take its history before they vote.

**Open.** They wait three leases for it. A joiner that is silent for longer, or that receives its copy after their listing, can still bring the lost history.
An unbounded wait would cost a cluster its majority for a member without votes ([as before](resync_waits_for_starting_joiner.md)). The joiner could instead discard its copy at a new generation, as a learner does. That was not built.

Seed 98501645, with a loss on fd6dc122, shows the second case. A joiner received a page of headers 56 ms before the rollback, and kept it in memory.
It logged that page's stable position 17 s later, after the forced voters had listed it. No replica had the rows of that position, so the group took no more commits.

**Cost.** After a reboot of a majority during a join, one more listing, and up to three leases if the joiner fails meanwhile.

**Tests.** `ForcedResyncScenarioTest.joinerOfALostHistoryRejectsNoLaterCommit`, and `silentJoinerOfALostHistoryRejectsNoLaterCommit`, which is expected to fail.
