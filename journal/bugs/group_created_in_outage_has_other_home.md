# group_created_in_outage_has_other_home

**Found** while tracing late requests in a benchmark ([iteration timing](../iteration-timing.md#a-floor-of-late-requests)).

**How it showed.** A group that was created while its client's site was suspected kept the serving site as its home, so each later request took another round trip.

**Cause.** The first placement took the client's site only if it was live.

**Fix.** It takes any storage site. The other full sites are still live ones, and the home [learns of the group](returned_site_never_fires_timer.md) when it returns.

**Cost.** Such a group is like an older group of that home: until the return or a promotion, its entries are retained, and one copy of its rows is missing.

**Test.** `OutageProgressScenarioTest.groupThatIsCreatedThroughAnotherSiteGetsItsClientsSiteAsItsHome`.
