# One failed link made the controller declare healthy nodes absent

**Found by** an independent model testing membership.

**How it showed.** With several nodes in a site and the link from the controller's site cut, all nodes that shared no shard with the controller lost their shards after the replacement delay. Empty nodes
of that site were not admitted.

**Cause.** Frames were relayed only to peers, since only heartbeats show the state of a link. An admission request went only on the direct link.

**Fix.** A frame to a member that is no peer goes through a relay if the links to all peers in that member's site are down. That covers probes, reports and forwarded calls. A node that gets an admission request passes it on,
as it does a request for an epoch.

**Not covered.** A failed link between just the controller and one node that is not its peer still counts as that node's failure. Its shards then move after the delay, with no loss.

**Cost.** A frame to such a member takes a pass over the peers.

**Tests.** `AbsenceScenarioTest`.
