# A rebooted node with a full disk never started

Found by an independent model testing full disks. After a power loss, every node stayed `starting`, so no delete could free space.

## Cause

A resync shares `ShardCopy` with joins, which defers every step while the disk counts as full.

## Fix

A resync uses the disk reserve. That covers each start without a proof: a reboot, a new container and an upgrade. Fetching only below a size was rejected, since the node
must hold every vote that it may have lost before it votes again.

That alone did not pass the test. A cluster that has lost power also changes the shard map before it serves, which needs
[the reserve for the system group](node_add_refused_on_full_disks.md).

`status` now also says "disk is full" for a node that is still starting (`ClusterStatusTest`). The migration's space check ignores the reserve, which is harmless since the start that follows may use it.

Cost: a resync can take as much of the reserve as the changes that it fetches. Test: `FullDiskScenarioTest.servesReadsAndDeletesAfterAPowerLoss`.
