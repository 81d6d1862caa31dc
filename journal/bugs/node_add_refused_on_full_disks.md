# No node could be added to full disks

Found by an independent model testing full disks. With two of three disks full, `node add` timed out.

A change of the shard map is a put in the system group, and the leader refused it like any other. That group now uses the disk reserve, which covers every change of the
map: moves, admissions, epochs and backups. Exempting privileged calls was rejected, because a restore is one.

Cost: each change takes the size of one map from the reserve. Test: `FullDiskScenarioTest.addsANodeWhileAMajorityIsFull`.
