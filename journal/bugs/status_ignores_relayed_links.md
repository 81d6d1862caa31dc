# `fault_tolerance` ignored relayed links

**Found by** an independent model testing the console in a browser.

**Symptom.** After `partition b,c d,e`, `status` and the console said "Healthy" and that two of five sites can fail. Killing a, which relayed between the halves, stopped every write.

**Cause.** Both counted voters, each with its own loop, and neither looked at links.

**Fix.** `FaultTolerance`, which both use, removes every combination of voters from each distinct voter set, and requires that some remaining voter reaches a majority directly or through
one remaining relay. A relayed link is also a node's problem, so the cluster is not "fully replicated", which is what a rolling restart waits for.

The browser test expected two sites with a cut off from c, d and e. That was the same mistake: losing b and one more leaves no majority. It now expects one.

**Cost.** A node outside the shard's voters can relay too, so with several nodes in each site the figure may be too low.

**Tests.** `StateBuilderTest.relayedLinkEndsWithItsRelay`, and the browser test of a site that relays all other links.
