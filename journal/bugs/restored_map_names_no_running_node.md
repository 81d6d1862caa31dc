# Restored voters of the system shard never learned of the later map

**Found by** an independent model testing restores, as a `status` that showed an old map for 45 s. That run was not recorded, so this is the one cause that scripted restores showed.

**How it showed.** The other node of each site was replaced, and the system shard's voters were then restored from earlier copies. Their [provisional map](restored_system_shard_forks_map.md) named only the stopped nodes.
While no request crossed between the two sets of nodes, `status` showed those as down and half of the shards as lost, and changes of nodes were refused. If one node of the old map still runs, the later map arrives within 10 s.

**Cause.** Only the controller contacts nodes that share no shard with it, and only those of its own map.

**Fix.** A node that has had no probe for 16 lease durations sends a notice to the voters of the system shard. The usual exchange of maps follows.

**Cost.** One small message to each such voter every 32 s, from each node, while no controller probes it. The old map can show for that long.

**Test.** `RestoredMapScenarioTest`, whose case of three replaced nodes failed before the fix.
