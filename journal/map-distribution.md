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

`ScaleScenarioTest` loses a relay and adds a node. Whole maps, in frames and in the system group's row, are compressed with Zstandard.

| Measure | Before the compression | After |
|---|---|---|
| 1,000 simulated nodes, a map of 102 KB: the most bytes of maps that a node sent for one version | 205 KB, without the row | 118 KB, with the row |
| 15 real nodes: the controller's bytes for each version and node; 93 KB without deltas | 16 KB | 6.6 KB |

Among 1,000 idle nodes, one sent to at most 78 others, and the busiest sent 27% more frames than the mean. The mean, 80 frames a second, is the same with 70 nodes.
That run takes six minutes on one core, in a heap of 9 GB. A third of the time is the checker, which records each member's epoch of each shard.

## Faulty variants

Seeds have at most about 15 nodes, so none used a relay. Half of them now allow only two or three relays. `MapDistributionScenarioTest` catches each of these:

| Variant | Fault |
|---|---|
| A delta's hash is not compared | A map undoes its predecessor's change, and a node with that predecessor gets the delta from the base |
| Bases never expire; no whole map is sent | A node can apply no delta |
| A delta omits the removed members | A node is removed. The hash keeps this safe, so the test counts whole maps |
| A relay does not pass a map on | A member hears only from its relay |
| No second path to a silent member | A relay fails, or only its link to the member |
| A relay repeats its last reports | A member fails behind a live relay |

The seeds found a real bug within minutes, in about one of 150. If the first member of every subtree failed, all members were probed through those, the controller too. All were then silent, so no other relay was chosen, for good.
The controller is now the relay of its own subtree, which raised its receivers from 48 to 78.

## Clients

A client that failed over connected to every voter of the shard, so an outage of its site connected it to all 1,000 nodes for good.

| Option | Verdict |
|---|---|
| A bounded set of gateways | Not built. Most requests would be forwarded, and a gateway has no failure detector for a node of its own site |
| Close the least recently used connection | Not built. Groups are spread evenly, so a limit below the working set costs a handshake for most requests |
| Rank unconnected nodes by their site's round trip, and connect only to the first | Chosen, above 64 nodes. A node's failure makes its site's distance unknown, so the next failover tries the sites in parallel again |

With 200 nodes in each site, a client has 200 connections, up to 64 more for direct commits, and about 200 more during an outage. Idle ones to other sites close, after a node's own timeout for read-only transactions; no test waits for that.
A client still fetches whole, uncompressed maps, at most two a second.

## A false conflict

If the executor of a recovery was lost, only starting nodes might have its map. A running node takes a starting node's map only in an answer to its own query, so it saw an unknown branch for ever, and reported a conflict.
It now sends that query while no controller probes it. `survivorGetsTheMapOfALostExecutorFromAStartingNode` fails without this.

## Changing an address

A node refuses data whose map has another address for it, because that reveals another cluster's directory. `previous_address` lifts this for one address. The process then only asks for maps until
`node set-address` has committed its address, so a copy of a running node cannot announce a restart. From there it is an ordinary start without a sync watermark. Letting a node publish its own address would let any copy of a disk take over.

With one site that check has no peer to ask. A process that restarted at the old address, from the old disk, served stale reads and acknowledged commits. Making each start wait for the system shard's node
would tie every restart to one machine, so such a cluster refuses the change.
