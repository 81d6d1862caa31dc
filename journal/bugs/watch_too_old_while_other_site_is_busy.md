# watch_too_old_while_other_site_is_busy

**Found by** an independent model testing the clients.

**Symptom.** After a restart of the local node, 81 of 200 watches ended with `POSITION_TOO_OLD`, although another site retained the change and was sending it to the other 119 over a slow link. With the local node stopped, all 200 got it.

**Cause.** The Java client ends a request that times out with its highest-ranked failure. The local node's `POSITION_TOO_OLD` outranked the other site's `OVERLOADED`, and a watch treats it as permanent.

**Fix.** `Dispatcher` reports that error for a watch only if its last routing found no node left to ask. Any other end is `UNAVAILABLE`, which a watch retries.

| Rejected | Why |
|---|---|
| Rank `OVERLOADED` higher | A poll can also time out while the answer is in transit, or while it waits for a slot |
| Report the error only after a complete round | A connection attempt to a site that drops packets can outlast every poll, so the watch would never end |

**A regression of the first version,** found by a second model: a `pollChanges` of 500 ms cannot ask five sites, so a loop of such polls never learned that it must read the group again. A poll of at most one second now keeps the earlier rule.

**Cost.** Such a short poll can still get the error needlessly. Its caller then reads the group again, and misses no state.

**Tests.** `WatchTest.doesNotReportTooOldWhileAnotherSiteIsOverloaded` and `pollThatIsTooShortToAskEverySiteStillReportsTooOld`.
