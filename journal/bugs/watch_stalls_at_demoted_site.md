# watch_stalls_at_demoted_site

**Found by** an independent model testing watches.

**Symptom.** A watch that started at a site directly after `setPlacement` had made that site a witness saw no later commit until its poll timed out.
`pollChanges` returned no change 43 s after a commit, and `watchGroup` delivered it 28 s late. No change was lost.

**Cause.** The site had not committed the new placement yet, so it routed the watch to itself. It committed the placement while the watch waited for a current replica.
That wait routes a call again only if the rows are dropped, and a demoted site keeps them until the change is stable. The watch then waited at a witness, which the leader skips.

**Fix.** `WatchService.startWatch` routes a watch again if it would wait at a site that is not a row site of the committed placement. This includes a promoted witness that is demoted.

**Other cases.** A watch that already waits is answered by the entry that changes the placement, and its next poll is forwarded. A site that has missed its demotion, or the group's creation,
during a partition serves the commit after it returns. A new shard map already ends the watches of a moved shard.

**Cost.** One comparison for each poll.

**Test.** `WatchScenarioTest.watchThatStartsDuringItsSitesDemotionSeesTheNextCommit`, for which the simulator's `ResponseChecker` now also checks watches of positions.
On three sites, 12 of 12 watches stalled before the fix, and all 12 delivered within 41 ms after it.
