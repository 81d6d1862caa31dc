# Distributing maps and probes

## The problem

The node that committed a map sent all of it to every node, and every node attached it again for each peer and lane: 93 KB for each node and version, about 200 MB at 1,000 nodes.
The controller also probed every member directly, and links stayed open for up to an hour, so a node had about twice as many connections as the cluster had nodes.

## The design

| Part | Rule |
|---|---|
| Deltas (`MapDeltas`, `RecentMaps`) | A frame carries the members and shard records that changed since a map that the sender has replaced within the last lease, and a hash of the result. Records overwrite, so a delta usually applies to a later base too |
| Whole maps | A node that is further behind, or on another branch, gets one in answer to its frame. A failed hash needs no message of its own, since the sender's bases expire |
| The tree (`MemberTree`) | The members form at most 32 subtrees. The first member of each passes a new map on. If it is down, the others get the map from their peers, or with a probe |
| Probes (`MemberMonitor`, `ProbeRelay`) | The controller probes one answering member of each subtree, which probes the rest and batches their reports. A silent member is also probed through one fixed other relay. Up to 32 members, all probes are direct |
| Links | All links to an address close after one to two minutes with no frame on any lane |

| Option | Why not (reasoning) |
|---|---|
| Gossip alone | The peer graph is disconnected with one site, and between the slices of nodes with several members |
| A chain of deltas | A node that skips a version has no link of the chain for it |
| Liveness from the peers' heartbeats | The planner needs each member's own report, under the current map |
| Rotating the second relay | In a site's outage every relay would dial every dead node |

`ScaleScenarioTest` loses a relay and adds a node. With 100 nodes, a node sent at most 30 KB of maps for a version, an idle node sent to at most 41 others, and the busiest sent 11% more frames than the mean.
Those bytes leave out the commit of the map's row, which is still the whole map: 46 KB to each voter of the system shard, or 117 KB at 1,000 nodes.
With 15 real nodes, the controller sent 16 KB for each version and node, down from 93 KB.

**Not done.** A client still connects to each node of its site that it has requests for, and fetches whole maps. Sending through a bounded set of gateways would forward most requests at 1,000 nodes,
and a gateway has no failure detector for a node of its own site.

## A false conflict

If the executor of a recovery was lost, only starting nodes might have its map. A running node takes a starting node's map only in an answer to its own query, so it saw an unknown branch for ever, and reported a conflict.
It now sends that query while no controller probes it. `survivorGetsTheMapOfALostExecutorFromAStartingNode` fails without this.

## Changing an address

A node refuses data whose map has another address for it, because that reveals another cluster's directory. `previous_address` lifts this for one address. The process then only asks for maps until
`node set-address` has committed its address, so a copy of a running node cannot announce a restart. From there it is an ordinary start without a sync watermark. Letting a node publish its own address would let any copy of a disk take over.
