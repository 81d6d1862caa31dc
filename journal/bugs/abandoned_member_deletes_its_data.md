# abandoned_member_deletes_its_data

**Found by** an independent model testing the fix of [forced_node_never_serves](forced_node_never_serves.md), which caused it.

**Symptom.** A peer that `force-start` had skipped returned, stopped, and was replaced. At its next start it deleted the history that had been given up, instead of setting it aside.

**Cause.** `Runs.isDataRedundant` recognized such a history by a jump since the node's last map, and that map already had the jump.

**Fix.** The data of an abandoned member is never redundant.

**Cost.** The operator deletes that `set-aside/`.

**Test.** `RunsTest.dataOfAnAbandonedMemberIsNeverRedundant`.
