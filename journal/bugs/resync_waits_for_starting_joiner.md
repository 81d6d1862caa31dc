# A resync waited for a rebuilt member that could not start

**Found by** a review of [the fix that lets a rebuilt member vote in a fallback](k10_committed_map_lost_with_one_disk.md), and shown in the simulator only.

**How it showed.** Three sites. c had copied its shards, but was no voter yet. b and c rebooted, and c had no link from a. b stayed `starting`, so the cluster had no majority, although its two voters could reach each other.

**Cause.** b's resync needed c's summary, only for the fallback vote in it. A node sends summaries only after its own start-up check, and c's waited for a.

**Fix.** Each answer to a start-up query carries the sender's fallback vote, from its disk if it is starting. The check already waits for the answer of a joining member, or else for a new epoch, which ends the fallback.
The answer is late enough: it cancels the member's running attempt, and a joining member votes only in its own. So the resync again waits only for sources.

**Cost.** One read at the start. During a fallback, an answer may contain a map.

**Test.** `MapLossScenarioTest.resyncDoesNotWaitForARebuiltMemberThatIsStillStarting`, which failed before the fix. It and `resyncFetchesThePromiseOfARebuiltMember` also show that the vote arrives.
