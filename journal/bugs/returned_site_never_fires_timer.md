# returned_site_never_fires_timer

**Found by** an independent model testing timers in outages.

**How it showed.** With a witness-only site, b was down while a created groups with timers. Then a failed and b returned. No timer fired, and b counted no lagging group.

**Cause.** Followers leave an absent full site to the leader's change list, and rely on their own queries about retained entries if that leader fails. They sent those only when the answers could
make the entries stable, which needs the failed leader.

**Fix.** If the site of the group's highest ballot is down, a voter also queries the ready full sites that have not reported its commit position. The query marks the group there.

**Rejected.**
- Querying in every outage. Each voter would query the live full sites about every retained group, for as long as the outage lasts.
- Marks from the log stream. A mark must be a log's end, which a page does not carry.

**Cost.** While a peer is down, a node visits 200 retained groups a second, so a million of them delay such a timer by over an hour. The stream repairs most groups sooner.

**Test.** `OutageProgressScenarioTest.returnedSiteFiresTheTimerOfAGroupThatWasCreatedInItsOutage`.
