# lagging_watches_thrash_decoded_cache

**Found by** an independent model testing the fix of [watch_budget_starves_watches](watch_budget_starves_watches.md), which was itself the fix of a fix.

**Symptom.** 1,000 watches resumed behind two commits of 65,000 rows. They had not caught up after 45 s, and other groups' writes timed out. Release 0.2.0 stalled too, for 15 to 18 s.

**Cause.** That fix removed the charge for decoding, and trusted its cache. One read returned both entries, each evicted the other, and every poll decoded both on the event loop.

**Fix.** A read ends at a third of the cache, and the decoding of large entries that the cache lacks has a budget of its own for each tick. Hits and small entries stay free, which keeps the earlier fix. A budget shared with the
selection was the first version's mistake: a decoding could use up what its own selection needed.

**Test.** `WatchRegistryTest.decodesFewLargeEntriesInATickHoweverManyWatchesAreBehindThem`.
