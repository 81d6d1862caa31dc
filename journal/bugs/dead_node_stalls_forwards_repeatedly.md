# dead_node_stalls_forwards_repeatedly

**Found by** an independent model testing sites with several nodes.

**Symptom.** With a2 dead, gRPC requests at a1 for a2's shards stalled for 4 s in every 13, and 14% of the writes ended as unknown.

**Cause.** Nodes of one site exchange no heartbeats. A timeout excluded the node for 6 s, and then all calls went to it again.

**Fix.** It stays excluded until it answers a probe, which is a forwarded call without a request. A node that is starting does not answer one. Deliveries and the nodes' own calls take the same path.

**Remains.** The calls in the first 3.5 s after the failure still wait for their timeout.

**Cost.** One small frame a second for each excluded node.

**Test.** `ForwardingScenarioTest.deadNodeGetsNoCallUntilItAnswersAgain`.
