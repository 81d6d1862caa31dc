# detected_rollback_makes_no_saved_copy

Also `removed_node_deletes_only_side_of_fork`, `selected_map_sets_restored_voters_aside` and `removed_node_keeps_data_after_power_loss`, which have the same cause.

**Found by** the authors of the fork handling, by the simulator's check `unsaved commit`, and (the last) by an independent model testing erasure.

**How it showed.** A node whose member had ended moved its data to `set-aside/`, which no command reads, or deleted it. Commits that only this disk held were lost with no report.
In the other direction, a replaced node kept all its rows after a mere power loss of the cluster.

**Cause.** The node decided from the shard map alone whether others had its commits. A new generation could mean a rollback or a power loss, and a fork leaves no trace in the map.
A running node also acted on a peer's proof at once, whether or not anything could rebuild it.

**Fix.** Two rules.
1. A running node that gets a proof of its rollback saves that proof and restarts. The start-up check then applies its one rule: the data stays until an intact majority answers without it, or an operator decides.
2. Every disk leaves through `DiskDiscard`. It runs the `ReleaseCheck` of a moved shard on all shards, and sends each saved copy to a member. Only then does the host set the data aside or delete it.
   Meanwhile the node answers as an empty one, so peers and `recover` treat it as before.

A group is saved unless a source has its rows, or older rows and the entries up to its commit. Sources answer at different times, so a group must seem lost twice.

Logs of different lengths used to show no conflict. A state now records where its last four generations began (`HistoryPoints.recordGenerationStart`), so a log with lost commits conflicts with the later states.

**Rejected.**
- An export from `set-aside/`. It reports nothing, and the operator would have to compare every group.
- Keeping the copies on the node until they are acknowledged. Nobody sees the status of a removed node, and a rebuild would wait for an operator.
- A timeout after which the node sets its data aside anyway. It could not be admitted without that majority either.

**Failed attempts.**
- Only the latest generation was recorded, like an outage. 5 of 400 seeds with a loss failed: the reboot that brings an old disk back starts another generation.
- An old disk whose shards had the same generation compared only the groups that a site had missed. In seed 79000139 the peers that proved its rollback were older still. Only a removed member now takes that shortcut.
- A source's tail counted as holding any commit at its position. After two restores it had another entry there, so the request now carries the history id.
- The restored node saved each side of a fork that a voter saved too. A receiver now skips a copy whose rows it has.
- The batches of the comparison would have extended the disk's last run, and so hidden a few lost batches if the disk was put back. It starts a new run first.
- With the new rule, restored voters and a joiner could keep two logs of the system group, which had no fork check. It now has the same as every group.

**Other places.** [A learner's copy](learner_discards_last_copy.md), and a former voter's groups of an earlier generation. A damaged disk cannot be read, and is set aside as before.

**Not covered.** An entry that the disk has only in its tail. Saving those would report every failed proposal of a removed node.

**Cost.** An old disk waits one lease duration, and then asks a majority for the header of each group with rows, which loads them there. A removed node does that after a new generation.
A removed node that reaches no majority keeps its data. A state in a shard with a generation has 7 to 25 more bytes. Cluster version 3 has four handshakes and three fields of `NodeRecord` for this.

**Tests.** `DiskDiscardScenarioTest`, `CutoverRollbackScenarioTest.restoredVotersSaveTheirLaterCommitIfTheLostMapIsSelected`, and every seed with a loss.
