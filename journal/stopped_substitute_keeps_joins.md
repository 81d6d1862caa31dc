# A stopped substitute for an abandoned member kept its shards (open)

**Found by** an independent model testing membership, as a regression of [the fix for stored cycles](stored_abandoned_cycle_never_rebuilt.md).

**How it showed.** A node was added to end a cycle of abandoned members that 0.4.0 had stored, and stopped during its copy. `node replace` never completed, and both members stayed abandoned. No data was lost.

**Cause.** The planner skipped the range of an abandoned owner, except for that owner's vacant joins. No rule moved the shards that the substitute had taken in that range.

**Tests.** `MapPlannerTest.replacementTakesTheJoinsOfAStoppedSubstitute` and `replacementTakesTheCopiedShardsOfAStoppedSubstitute` are expected to fail.
