# recover_loses_active_jar

**Found by** an independent model testing recovery.

**How it showed.** Two of three disks were lost, and `node recover` emptied the group of the active jar. The rebuilt nodes loaded no procedures until the jar was deployed again, although the survivor had it on its disk.

**Cause.** A jar's group has the default placement, so a survivor may be only its witness. Nodes stored a jar again only to repeat a deployment that the map had lost.

**Fix.** When the shard of an active jar has a new reset token, each node that has the jar checks its chunks, and stores it again if one is missing (`JarRepair`).

**Not covered.** The jars of inactive versions, which no node keeps. Like any group, they are lost with all their full replicas.

**Cost.** In a shard that has ever lost commits, each node reads an active jar once more after a loss, a restart or a deployment.

**Tests.** `JarRepairTest`. A script on three nodes failed before the fix, and passes with it.
