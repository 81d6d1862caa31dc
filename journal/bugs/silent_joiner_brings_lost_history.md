# silent_joiner_brings_lost_history

**Found by** simulator seeds 94002175, 93000049, 98501645 and 110010320. It was not reproduced on real processes.

**How it showed.** A majority was rolled back while a member joined, and that joiner could not prove the rollback. The voters committed two writes. The joiner then became a voter with the longer log of the lost history, and rejected them, so they went to saved copies.
In seed 93000049 the joiner had only a stable position, and the group needed `recover`.

**Cause.** Only the resync after a forced start listed the joining members.

**Fix, in part.** A resync without a verified majority also lists each joiner that ran when it answered the start-up check. The voters then take its history before they vote.

**A listing in memory.** Two more seeds had a joiner that did answer the resync. It had received a page of headers before the rollback, and logged it only after the forced voters had listed it.

- Seed 98501645, with a loss: the joiner logged the page's stable position 17 s later. No replica had the rows of that position, so the group took no more commits.
- Default seed 110010320: the joiner pulled the new history's entries, and then logged the page's accepted ballot, of round 6, while the voters were in round 3.
  As a voter it won an election with that ballot and an empty tail, and the new leader overwrote a position that round 3 had chosen. The joiner's entries were all of the new history, so no fork was seen and nothing was saved.

This case is fixed. When a member starts again, a joiner drops each page that has a listing from it, before it answers that member's start-up check. The resync then lists all that the joiner has kept.
Both seeds pass, but the fix changes their later course, so the evidence is the scripted test. It was not run on real processes.

**Open.** The voters wait three leases for a joiner. One that is silent for longer can still bring the lost history that it has logged.
If its entries conflict with the voters', the later commits go to saved copies. If it has only a higher ballot of the lost history, **an acknowledged commit can be overwritten with no saved copy and no report**, as in seed 110010320.
That follows from the seed's election; no seed or test has shown it with a silent joiner.

An unbounded wait would cost a cluster its majority for a member without votes ([as before](resync_waits_for_starting_joiner.md)). The joiner could instead discard its copy at a new generation, as a learner does. That was not built.

**Cost.** After a reboot of a majority during a join, one more listing, and up to three leases if the joiner fails meanwhile. After any restart of a source, a joiner repeats its current page of each shard that the source had listed.

**Tests.** In `ForcedResyncScenarioTest`: `joinerOfALostHistoryRejectsNoLaterCommit`; `joinerLogsNoBallotFromAListingOfALostHistory`, in which the joiner had promised round 6 and the voters round 2 without the fix; and `silentJoinerOfALostHistoryRejectsNoLaterCommit`, which is expected to fail.
