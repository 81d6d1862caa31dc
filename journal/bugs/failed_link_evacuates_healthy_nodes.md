# One failed link made the controller declare healthy nodes absent

**Found by** an independent model testing membership.

**How it showed.** With several nodes in a site and the link from the controller's site cut, all nodes that shared no shard with the controller lost their shards after the replacement delay. Empty nodes
of that site were not admitted.

**Cause.** Frames were relayed only to peers, since only heartbeats show the state of a link. An admission request went only on the direct link.

**Fix.** A frame to a member that is no peer goes through a relay if the links to all peers in that member's site are down. That covers probes, reports and forwarded calls. A node that gets an admission request passes it on,
as it does a request for an epoch.

That left a failed link between just the controller and one node that is not its peer, of which no heartbeat tells. So after a probe with no direct answer, the controller also probes through the other members of the system shard,
which pass the report back (`IndirectProbe`). It goes on until a direct report arrives, since the member would otherwise count as live only part of the time. Choosing a relay in `Messenger` would need the state of every link, at both ends.

**Not covered.** Other frames on such a link, such as a forwarded call, take no relay.

**Cost.** A frame to a member that is no peer takes a pass over the peers. Each probe of a silent one takes up to eight more small messages.

**Tests.** `AbsenceScenarioTest`.
