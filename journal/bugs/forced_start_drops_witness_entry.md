# forced_start_drops_witness_entry

Also `restored_group_stays_listed_as_lost` and `stopped_voter_delays_every_saved_copy`. **Found by** an independent model testing the fixes of
[forced_start_discards_logged_entries](forced_start_discards_logged_entries.md) and [detected_rollback_makes_no_saved_copy](detected_rollback_makes_no_saved_copy.md), on real processes.

| Bug | How it showed, and the cause | Fix | Test in `DiskDiscardScenarioTest` |
|---|---|---|---|
| `forced_start_drops_witness_entry` | A witness's last commit got no saved copy. Only a skip was checked, and an `Applied` with the recovered position made it trim first | A witness whose entries are of an earlier generation takes no position beyond its log without the state. It fetches instead | `witnessSavesItsEntryBeforeItTrimsThatAfterAForcedStart` |
| `restored_group_stays_listed_as_lost` | `group list --lost-rows` sometimes named restored groups. Each voter filtered by its own state, and a restore skips the witnesses | Each voter lists every recovered group with a flag, and the latest one decides | `listingNamesTheGroupsThatARecoveryHasEmptied` |
| `stopped_voter_delays_every_saved_copy` | With the first voter down, each copy waited for its timeout there | A receiver that has timed out is tried last by every transfer | `stoppedVoterDelaysOnlyTheFirstSavedCopies` |

The first fix missed the stable notices of catch-up streams, which now pass the same check. The test showed that once an unrelated timer had changed its schedule.

**Cost.** After a new generation, such a witness fetches once for each group with retained entries. One field in `ListedGroup`.
