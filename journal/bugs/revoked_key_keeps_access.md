# A revoked key kept some access

This covers `revoked_key_works_after_command_returns`, `peers_still_dial_revoked_node`, `revoke_skips_later_certificates`,
`removed_node_refuses_unrevoked_key` and `revocations_are_not_restored`.

**Found by** the final check of 0.6.0, the list of the manual's caveats, and independent models that read and tested the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| Reads succeeded after `cert revoke` had returned | The command waited only for the commit. Each node then had to receive the map, and checked it every 500 ms | `NodeStatus.revocation_map_version` follows the check of all connections. `RevocationBarrier` waits for it at every member, and otherwise fails with their names |
| Peers sent later writes to a node with a revoked key | Only accepted sockets were registered with `RevocationEnforcer` | Dialed sockets are registered too. A link closes a revoked connection before it sends |
| Of a file with two certificates, only the first was revoked | The command read index 0 | It checks all, and then revokes each that is not a CA's |
| A removed node refused an unrevoked key, and the client gave up | The node keeps its last list, and `PERMISSION_DENIED` is final | A node that does not run closes such a connection without an answer, so the client tries another |
| A new cluster with the old CA accepted revoked keys after `restore --all` | The manifest had no list | It has one, and the restore repeats the revocations before it changes a group |

**Rejected.**
- Success without the nodes that do not answer. A node that is cut off from the operator may still serve clients.
- Clearing the list of a removed node. Its admin API would accept a revoked key.
- Repeating the revocations in every restore. A key that was unrevoked after the backup would stop working. The cluster's recent run ids show that its map
  descends from that of the backup; every doubtful case revokes again.

**Other places.** The Java client and the commands do not check the key of the node that they call; they would need the list from a node that they trust.
A node with an empty disk, and a cut-off node, still accept a key that they have not heard of. The manual states these.

**Cost.** `revoke` and `unrevoke` take up to 500 ms longer, and exit with 1 while a node is down, although the change is committed.
A node whose key is revoked is cut off in both directions. The manifest has a further field, which earlier releases ignore.

**Tests.** `DeploymentTest.revokeCoversEachCertificateOfAFileAndNeedsEveryNode`, `PeerNetworkTest.sendsNothingToANodeWhoseKeyIsRevoked`,
`PeerNetworkTest.onlyARunningNodeGivesARevokedKeyAFinalRefusal`, `BackupRestoreTest.clusterRestoreRepeatsRevocationsOnlyInAnotherCluster`.
