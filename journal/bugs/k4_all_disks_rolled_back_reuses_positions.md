# k4_all_disks_rolled_back_reuses_positions

## How it showed

An independent model testing the known bugs restored every node from one cold copy. The cluster started unaided and used positions 2 to 4 again. A write with a base position of the
lost history committed, and a watch skipped changes.

## Cause

A node without a disk proof fetches what its peers hold. If a majority has lost the same commits, it finds nothing. Only `node recover` and a restore moved positions.

## Fix

A rollback of a majority looks like a power loss of one, so both make positions jump.

1. A resync that ends without a majority of verified sources in some shard requires a jump (`Resync.recordVerifiedSources`). So does a start with no proof in a cluster of one site.
2. Until then the node serves only snapshot reads, drops its peers' group messages, and grants no lease (`PendingJumps`). It does vote in the system group, which must commit the jump.
3. It asks the controller for a map with its run id as `jump_token` (`JumpRequester`). That map raises the offset and renews the epoch of all its shards. One map answers all nodes that have asked.

Each rule closes a case that a simpler design left open. These were found by reasoning.

| Simpler | Fault |
|---|---|
| Decide in the start-up check | A source can reboot and lose its disk during the resync. So the summaries and the listings decide |
| A waiting node counts as verified | The second node of the majority would see it, need no jump, and serve old positions with the third |
| Any higher offset answers the request | That map may itself come from the lost history |
| Store the need for a jump | Unnecessary: the node has no disk proof until the jump, so a restart finds the need again |
| Only raise `recovery_count` | It is rolled back too, so restoring one copy twice repeats the offset. `Shard.position_offset` adds the time in whole seconds, modulo 10^6 s |
| Raise the whole cluster's offset | It would end every watch for the reboot of two nodes. The count is also what protects queues and incremental backups from reused log positions |
| Jump only if a proof shows the loss | Restored machines have rebooted, and have no proof |

**Cost:** after a majority of a shard's voters reboot together, and after each reboot with one site:

- One more map commit before the shard serves, and a majority of the system shard for it.
- Open transactions retry, watchers read their groups again, and the next backup copies the shard whole.
- Each jump uses 1 to 2 × 10^12 of the 7 × 10^15 positions that are exact in JSON, so there is room for about 4,800.

[Later changes](rollback_jumps_positions_backwards.md) made this jump the time since the last one, which removed that limit.

A `restore --all` of the cluster's own backup needs no jump: it appends to each log, and a rollback before it has already caused one.

A node's first incarnation requires no jump, since all nodes of a new cluster lack a proof.

## Tests

`JumpScenarioTest` restores all disks, with and without proofs, and a majority beside a running minority. It also restarts the nodes before the jump, and requires that a minority's
reboot and a restart of all processes cause none. `MapEditorTest` jumps twice from one map. The original reproduction passes on real processes, with and without a reboot.
One real site that was forced to start from the same copy twice, 16 s apart, reached offsets 16 million apart.
