# forced_voters_recover_at_two_positions

**Found by** simulator seeds 82013955, 91001905 and 91001940. It was not reproduced on real processes.

**How it showed.** Two forced nodes continued one group from the same old rows at different positions. The lower one could commit, and then lose that commit to the other.

**Cause.** Each node chose the position after every log that it had listed, so the result depended on whether it listed a peer before or after that one's skip. A node without rows skipped only in some cases, and a holder always.
A demoted site added an offset even if a full site had the same rows.

**Fix.** In a resync, every node takes the position after all logs, unless the longest log ends with a recovery from the same rows. It then takes that position (`CopyPage.chooseRecoveryPosition`), which needs cluster version 3. A demoted site promotes itself only if no row site has its rows.

**Remainder, by reading.** The nodes still decide independently. They can differ if a tail is overwritten between their listings, or if only two demoted sites have the last rows. No seed has shown either.

**Cost.** A recovered group may have a position that is one higher.

**Test.** `ForcedResyncScenarioTest.holderOfTheLastRowsAdoptsTheRecoveryPositionOfAPeer` and `demotedSiteRecoversAtThePositionOfAFullSiteWithTheSameRows`.
