# change_lists_grow_without_limit

**Found by** an independent model testing the core protocol.

**How it showed.** With a full site and a witness down, each voter listed all 200 writes of a group to the witness.

**Cause.** A witness is left out of the lists if the leader names it as skipped, and a bare majority skipped none. With more row sites than a majority, as after a promotion, no voter limited its list to a full site either.

**Fix.** The leader names each disconnected witness as skipped, for the entries that any witness may miss. With more row sites than a majority, every voter lists one change of a group in each outage of a row site,
as the leader already did in other groups. A follower starts that after two lease durations of silence, when the leader has certainly stopped sending too.

**Not covered.** `ListedGroups` has a fixed size, so beyond twice the cached groups it forgets some, and lists them again. A change of the placement or a deletion is always listed to a witness.

**Tests.** `OutageProgressScenarioTest.voterListsAtMost33ChangesOfAGroupForEachAbsentSite` and `followerListsABoundedNumberOfChangesAfterAPromotion`.
