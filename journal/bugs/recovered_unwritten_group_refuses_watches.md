# recovered_unwritten_group_refuses_watches

**Found by** an independent model acting as a tester, on real processes. Its script now passes.

**How it showed.** After `node recover` had emptied a group, a read returned position 0 with a history id, and every watch from there got `POSITION_TOO_OLD`.

**Cause.** The survivors knew only hidden entries of the group, because its first write had skipped the witnesses. The emptied state got a new id at position 0.

**Fix.** Such a state shows clients no history id. A group's first write goes to the witnesses.

**Cost.** The first write of a group that already has a placement reaches all sites.

**Test.** `UnwrittenGroupScenarioTest.recoveryLeavesTheGroupAtPositionZeroWithoutAHistoryId` and `witnessesLearnOfTheFirstWrite`.
