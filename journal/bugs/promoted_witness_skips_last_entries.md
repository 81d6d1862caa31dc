# promoted_witness_skips_last_entries

**Found by** simulator seeds 95005107 and 95014041, which violate `unsaved commit` on 9d580d6d. The second row was found by reading the code while tracing them. Neither was reproduced on real processes.

Both are gaps in the fix of [resync_discards_last_entries](resync_discards_last_entries.md). A resyncing witness skipped to another witness's stable position, and so discarded the last copy of its committed entries.
The recovery's own skip came next, and found nothing left to save.

| Cause | Fix | Test in `ForcedResyncScenarioTest` |
|---|---|---|
| The save omitted a replica that must hold rows. The lost entries had made this witness a full site | It saves too, unless it still waits for the rows and so skips nothing | `promotedWitnessSavesItsEntriesBeforeASkipThatNoRowsCover` |
| The full sites had already recovered the group, but the nearest source was a witness that had missed that | A copy prefers a source with a later recovery. A witness lists all groups before such a skip, also while a source is silent | `witnessSavesItsEntriesIfOnlyRecoveredRowsAreListed` |

**Wrong guess.** The preference alone did not fix the second row. The full sites had omitted the group from their short listings, and one was silent, so the page was not listed again.

**Cost.** With five sites, a page is listed twice if only another witness reports that the retained entries are stable.
A node with a full disk still skips without a copy. So does one with a silent source, if no listed source has recovered the group.
