# resync_discards_last_entries

**Found by** simulator seeds 91000251 and 93001171. It was not reproduced on real processes.

**How it showed.** After a loss of the full sites' latest rows, a rebooted witness discarded the last copy of committed entries, with no saved copy.

**Cause.** Its resync trimmed or skipped to the stable position of another witness, although no source had rows that include those entries.

**Fix.** A witness trims in a copy only what listed rows include, so the full sites can still learn the entries. If it must skip past them, it lists all groups, and saves them first.

**Failed attempt.** A save in the background, at the skip. The node of seed 93001171 crashed 19 ms later, and lost the incomplete copy.

**Cost.** Such a page is listed twice. A node with a full disk, or with a silent source, still skips without a copy.

**Test.** `ForcedResyncScenarioTest.witnessKeepsAnEntryThatOnlyAnotherWitnessReportsAsStable` and `witnessSavesItsEntriesBeforeASkipThatNoRowsCover`.
