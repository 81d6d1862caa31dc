# upgrade_prefers_provisional_map

**Found by** an independent model testing [map branches](../map-branches.md) before their release.

**Symptom.** a2 and b2 are rebuilt. The system shard's nodes are restored from earlier copies, and 0.5.0 gives them a provisional map while the others are down.
All nodes then start as 0.6.0. The intact a2 and b2 set their data aside, and their shards lose their majority. With 0.5.0 they keep it.

**Cause.** Every map of data format 6 has `branch_id` 0, and within a branch the higher version descends from the lower. So the provisional map passed for a descendant of the
confirmed one, which brought [restored_system_shard_forks_map](restored_system_shard_forks_map.md) back for one upgrade.

**Fix.** `MapBranches.migrateMap` gives a stored provisional map of branch 0 a branch that starts at its `provisional_base_version`. The id depends only on that version,
so nodes that stopped at different provisional maps still share a branch.

Rejected by reasoning: a special case in `descendsFrom`. A reboot at the upgrade starts another branch, whose `earlier_branches` would record the wrong ancestor for good.

**Test.** `MapConflictsTest.provisionalMapOfFormat6LosesToALaterConfirmedMap`.
