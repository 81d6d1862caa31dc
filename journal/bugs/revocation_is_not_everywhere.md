# revocation_is_not_everywhere

Fixed for an empty node that a peer has reached. The rest is open, and has no fix.

**Found by** the list of the manual's caveats.

**How it showed.** A node with an empty disk accepted a revoked key until its admission, which can wait for as long as another site is down. With a revoked admin key, `kopra init` could take the node for another cluster.

**Cause.** The node enforced only its own map, although `JoinRequester` has its peers' map from their first frames on.

**Fix.** It also refuses the keys of that map. They are not saved: a stale map would otherwise make the node repeat a revocation that has been undone.

**Why the rest has no fix.** In each case, the process has the same files and has received the same messages as in a run without the revocation, where it must accept the key.

| Process | The run without a revocation |
|---|---|
| An empty node that no peer has reached | A new cluster, whose `kopra init` uses that key |
| A cut-off node | An outage, in which it serves snapshot reads and `force-start`. `cert revoke` fails and names this node |
| A cluster whose every disk is rolled back | The same cluster at the time of the copies |
| A client that has reached only a revoked node | Any start of a client |

**Tests.** `RevocationScenarioTest.emptyNodeLearnsTheRevokedKeysBeforeItsAdmission`, `RevocationListTest.emptyNodeRefusesTheKeysOfItsPeersMapWithoutSavingThem`. `isolatedNodeRefusesARevokedKey` stays as an expected failure.
