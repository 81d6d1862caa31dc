# erasure_misses_node_killed_at_removal

**Found by** an independent model testing the operator's tools.

**How it showed.** A drained node was decommissioned, and killed as soon as the map no longer had it. `erase-deleted` succeeded, and the node's WAL had deleted values.

**Cause.** The map removed a member that answered without recording its address, and the member deleted its files only afterwards.
The controller could also decide on a report from before the decommission, which never says that the node keeps a `set-aside/`.

**Fix.** From cluster version 3, a leaving member erases its files first (`RemovalPreparation`), and the controller waits for the report that says so.
The removal then leaves no rows, also if the node stops or sets its data aside. A member that keeps data, or whose erasure fails, is recorded as before.

**Rejected,** unbuilt. Recording each removed address until its node confirms the deletion. An operator who stops the node at once would need `--wiped` for ever.

**Cost.** The removal of a running node takes a few seconds more. Its read-only transactions end before that erasure instead of after it.

**Tests.** `MapPlannerTest.runningMemberIsRemovedOnlyAfterItsErasure`. The tester's script failed on four nodes before the fix, and passes with it.
