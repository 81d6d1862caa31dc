# A stopped substitute for an abandoned member kept its shards

**Found by** an independent model testing membership, as a regression of [the fix for stored cycles](stored_abandoned_cycle_never_rebuilt.md).

**How it showed.** A node was added to end a cycle of abandoned members that 0.4.0 had stored, and stopped during its copy. `node replace` never completed, and both members stayed abandoned. No data was lost.

**Cause.** The planner skipped the range of an abandoned owner, except for that owner's vacant joins. No rule moved the shards that the substitute had taken in that range.

**Fix.** In an abandoned owner's range, a shard whose member is down, has a full disk or owns no range moves to another owner of the site, under the conditions of any other move (`MapPlanner.chooseSubstituteId`).
The report proposed that only for joins. A shard that the stopped node had finished copying would then have stayed with it.

**Cost.** Such a shard moves once more after the abandoned member is rebuilt. The rule also applies without a cycle.

**Tests.** `MapPlannerTest.replacementTakesTheJoinsOfAStoppedSubstitute` and `replacementTakesTheCopiedShardsOfAStoppedSubstitute` failed before the fix.
On real processes, the replacement was incomplete after 90 s before the fix. After it, the stopped node was removed and neither member stayed abandoned.
