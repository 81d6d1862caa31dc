# lost_map_reverts_procedure_version

Fixed if a node that has seen the deployment keeps its directory. Otherwise open.

**Found by** the author of the deployments, as a limit, and on real processes by an independent model. A model that reviewed the known bugs proposed the fix.

**How it showed.** `recover`, `force-start` or `select-map` continued from a map without the last deployment. Every group then ran the older procedures, also after the nodes that knew better had returned.

**Cause.** The active version was only in the shard map, and a returning node gives up its map with its data.

**Fix.** `LastDeployment` keeps the latest state in a file outside `data/`, as `RevocationList` does, and the node keeps that version's jars. If the map's state can have preceded it, the node stores the jars again,
checks that they load, and commits the lost state. It does that once for each lost revision, so a node that returns later finds nothing to repeat. A deployment after the loss ends the attempt. Until then `status` names it.

**Rejected.** Activating the version alone, in the core: its jar may be lost with the map, and every call would then fail.

**Why the rest has no fix.** In one run a majority commits a deployment while a site is cut off, and in the other nobody deploys. Then that majority's disks are lost. The survivor has the same disk and messages in both, and must run the older version in the second.
The same holds for the time before an informed node returns. Waiting for every site would stop deployments in each outage.

**Cost.** One small file, and a thread that wakes each second. At first it could also [undo a later command](lost_deployment_undoes_later_command.md).

**Tests.** `LastDeploymentTest`. `LostDeploymentScenarioTest` now shows the remainder, since the simulator does not run the server's files.
