# forced_node_blocks_backfill

**Found by** simulator seed 91003656. It was not reproduced on real processes.

**How it showed.** A forced node had skipped two members. A map gave up one, and the other returned. The forced node never served, and the first member's backfill never ended.

**Cause.** The controller gives up the forced node if a skipped member is back, but the backfill needed that node. The node withdrew its forced start only if neither side could be given up.

**Fix.** It withdraws the forced start whenever the remaining skipped members have returned and a backfill keeps it from being given up.

**Cost.** If its disk is old, the operator must force it again.

**Test.** `ForcedResyncScenarioTest.forcedStartIsWithdrawnIfABackfillNeedsItsNodeAndTheSkippedMembersReturn`.
