# Abandoned members that 0.4.0 stored in a cycle are not rebuilt (open without another node)

**Found by** a model that fixed [abandoned_members_never_rebuilt](abandoned_members_never_rebuilt.md), as a case that its fix leaves.

**How it shows.** Under 0.4.0, two forced starts abandoned b1 and c1, each in shards whose majority needs the other. After the upgrade both stay abandoned, and those shards keep two voters of three. Nothing is lost.

**Cause.** An abandoned member is removed only if each of its shards has a majority without it, and it copies no shard.

**A wrong guess.** Adding nodes was expected to end the cycle. It did only if the new ranges happened to cover all vacant joins: in the planner's test, three nodes added to site b did not. On real processes, one added to site b did, and one added to site c did not.

**Partial fix.** If an abandoned member is in a cycle, another active node of its site takes all its vacant joins (`MapPlanner.reassignJoinsIfInCycle`). That is an ordinary copy from a majority. Both members then set their data aside and are rebuilt in turn.
A map without a cycle is planned as before.

**Still open.** If neither site has another node, the operator must add one. The options that need none [could lose the only copy of a commit](abandoned_members_never_rebuilt.md).

**A failed attempt.** A planner that removes the members of a cycle anyway passes the expected failure, since that test ends every join. But its first map left all 64 shards with one source of three, so each would need `recover`.
One option has lost its objection: a member could now save its vacant shards through `ReleaseCheck`, delete them, and copy them again. That needs a way back from `Abandoned`, and was not built.

**Cost.** The shards outside the other node's range move once more afterwards.

**Tests.** `MapPlannerTest.addedNodesEndAStoredCycleOfAbandonedMembers` failed for site b before the fix. `rebuildsAStoredCycleOfAbandonedMembersWithoutAnotherNode` is expected to fail.
