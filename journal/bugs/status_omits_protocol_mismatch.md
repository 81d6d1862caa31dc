# `status` suggested `force-start` during a partial upgrade

**Found by** an independent tester, as a lead.

**How it showed.** Nodes of two releases refuse each other's connections. After a reboot, `status` said only that each had no answer from its peers, and named `kopra node force-start`, which gives those peers' data up.

**Cause.** The refusal was only in the nodes' logs. To the startup check, a peer that refuses is silent.

**Fix.** `NodeStatus` has the peer protocol version, which earlier releases leave at 0. `status` names the nodes whose version differs, instead of a starting node's own reason.
`node force-start` is refused while such a node answers. Passing the connection's error into the waiting reason was rejected, since the older nodes would still suggest the command.

**Not covered.** The command line of an earlier release, a mix of two earlier releases, and a node that the command cannot reach.

**Cost.** One field of `NodeStatus`. **Test.** `ClusterStatusTest.reportsAProtocolMismatchInsteadOfSuggestingForceStart`, and `ForceStartCommandTest` for the refusal.
