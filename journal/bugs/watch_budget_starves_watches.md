# watch_budget_starves_watches

**Found by** an independent model testing the fix of [range_watches_crash_majority](range_watches_crash_majority.md).

**Symptom.** After a partition of 5 s, 300 watches that each select one row of 48 never caught up, and another group's watch was 11 s late. Release 0.2.0 recovered in 3 s.

**Cause.** That fix charged every change of over 16 mutations, and charged a lagging watch eight times more for decoding the history. Only one decoded range was shared, and each commit
invalidated it. So capacity fell to a ninth as soon as the watches were out of step, and a spent budget refused every read of the history. The fix's test had one large entry and no steady load.

**Fix.** The budget covers only what caused the crash: large changes and large results. Decoding is not charged. `ChangeHistory` keeps 24 MiB of decoded entries by their offset, which watches at any position share.

**Tests.** `WatchRegistryTest.neverRefusesLaggingWatchesThatSelectFewRowsOfOrdinaryCommits` and `watchesAtDifferentPositionsShareDecodedEntries`.
