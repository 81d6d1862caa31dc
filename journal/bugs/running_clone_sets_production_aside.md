# A running clone made the real nodes set their data aside

**Found by** an independent model testing operators' mistakes.

**How it showed.** A staging cluster, started from copies of the disks, reached the real addresses for ten seconds. Two of three real nodes moved intact data to `set-aside/`.

**Cause.** A node took the clone's live connection as the way to its peer. The clone answered the frames on it with its own record of that node, and one report from a process whose other frames were dropped
counted as proof of a loss. A higher shard map was likewise adopted from anyone.

**Fix,** in two layers:
1. **A connection is answered only if its caller is the process at the caller's address** (`AddressVerifier`). Each hello has a random process id. The called node compares it with the id that it last got from
   that address, and on a difference opens a connection there to ask. A refused copy is logged on both nodes.
2. **A running node takes a report of a loss or a map only from an admitted incarnation,** or as the answer to its own query (`RollbackGuard`). This covers a copy that has taken over an address.

I first planned only the second, as the report suggests. But only peers are admitted by run id. A clone's forwarded calls, admission requests and copy requests, and anything that it sends to a starting or
empty node, would each have needed a rule. The first layer stops them all.

The second had one trap. A member that was removed while cut off, and whose peers have all restarted since, must admit one of them to learn that. They sent no confirmation to a node outside their map. They now send it by address.
Published maps also carry the run id now.

**Cost.** The first connection from each new process waits for one connection in the other direction, about three round trips. A node must be able to reach every node that calls it; it already answered only on its own connections,
except on the live lane. If two running nodes have each seen past the other's disk, neither believes the other [without a third one](mutual_rollback_leaves_nodes_unlinked.md).

**Other places.** The second layer also covers the report's higher shard map. A running node adopts a map from a frame only in `RunningNode.receiveFrame`, after that check.

**Not covered.** A starting node believes the process at its peer's address, whichever cluster copy that belongs to.
No rule can prevent that. A copy with the peer's disk, key and address sends exactly what the peer would send after a reboot, and a rebooted peer must be believed.
The node's data is set aside. It is deleted only if an operator of the copy has also removed that node.

**Tests.** `PeerNetworkTest.refusesACopyOfAPeerWhetherOrNotTheOriginalRuns` and `UnadmittedSenderScenarioTest`.
