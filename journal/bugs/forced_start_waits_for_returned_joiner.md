# forced_start_waits_for_returned_joiner

**Found by** simulator seed 111003081, with a loss on dab3dba1. It was not run on real processes.

**How it showed.** A member joined a shard at a site whose former voter was wiped. The other two voters were restored and forced while the joiner was unreachable, and it returned before a map had given it up.
All nodes ran, but the forced ones served no group in any of their shards, and the join had not ended after 150 leases.

**Cause.** It rests on the trace and the code, and is not confirmed by a patch. `MapPlanner.chooseAbandonedMembers` gives up a forced member only if its shards keep a majority of sources, and otherwise only the skipped members that are silent.
The joiner is no source, and answers the controller, so neither side is given up. It cannot finish its copy, since it has seen lost votes of both sources, and admits neither.
The withdrawal of [forced_node_blocks_backfill](forced_node_blocks_backfill.md) needs a backfill, and a skipped member that is a source.

**State.** Open, with no attempt. The controller could give up a skipped joiner that answers, if the forced side cannot be rebuilt. The operator can stop the joiner until a map has given it up.

**Tests.** `SkippedMemberScenarioTest.forcedStartEndsIfASkippedJoinerReturns`, which is expected to fail, and `forcedStartEndsIfTheReturnedJoinerIsStopped` for the workaround.
The script passed while the joiner had finished its copy before the restore, since it then became a voter.
