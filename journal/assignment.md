# The assignment of shards to nodes

## The problem

Each node had one contiguous range of shards, so it had one peer in each site. A failed node's load went to one node (1.72 times its requests, at any cluster size).
Adding or losing a node shifted the ranges: 4 to 11 shares moved, and one or two neighbors held up to twice their share. Moved shards also kept distinct epochs, so the same commits took 15 to 22 times as many proposal batches.

## The design

**A new cluster** (`BlockLayout`) gets a table of blocks, with a row for each node and four columns. Each site shifts the columns by its own offsets, which a small search takes from a difference matrix.
A node then has four peers in every other site, shares a quarter of its shards with each, and is in only four voter sets. Sites of 2, 3 and 4 nodes need 8, 6 and 8 columns. A larger site divides each row across its blocks.

**A change** (`BlockBalancer`) moves parts of blocks, only from a former owner or from owners above the mean. Each step takes the cheapest transfer, by the overlap that it gives the receiver with any peer, the imbalance,
and the new peers and voter sets. A shard that the receiver still holds costs no copy, so a node that returns gets its own shards back. Sizes within 14% of the mean start no move.

**Limits** (`MoveLimits`). A member takes no shard that its free disk space cannot hold, at the site's mean shard size. In planned moves it holds at most 10% more than its target, which makes exchanges safe.

**Conversion.** A map without `has_block_layout` gets the layout of a new cluster as its targets, once every member answers and no move is pending. The first site keeps nearly all its shards, and the others move about three quarters.

**Epochs.** The map that ends the last pending move gives one epoch to the shards whose records are otherwise equal.

| Option | Why not (reasoning) |
|---|---|
| Rendezvous hashing of single shards | Every node is a peer of every other, and each shard is its own voter set |
| The new cluster's layout after every change | Fewest voter sets, but most of the data moves |
| Converting by greedy exchanges | It needs a proof of termination, and would also start after ordinary changes |
| Voter sets keyed without the epoch | Each finished move would end the leases of all shards with the same members |

## The number of peers

The simulator, with five sites of eight nodes and 512 shards. One site's nodes each led 800 commits a second, 3,250 in all. The simulator does not pace its iterations as a real node does, so real batches may be larger.

| Peers in each site | Successor's load after a node's loss (computed) | Batches per commit | Frames per commit | Idle frames per node and second |
|---|---|---|---|---|
| 1 | 2 | 0.62 | 2.97 | 20 |
| 2 | 1.5 | 0.76 | 3.95 | 40 |
| **4** | 1.25 | 0.82 | 5.04 | 80 |
| 8 | 1.125 | 0.84 | 6.62 | 160 |

Four is the lowest of these that stays within 1.35, and costs 70% more frames. **CPU and system calls are not measured**: 24 real processes saturated the three available cores.

With real processes and three nodes in each site, the busiest node's requests rose 1.33 times after a node's loss, where they had risen 1.72 times. That one run was short of CPU, and 1.6% of its requests failed.
The planner moves 1.0 to 1.1 shares to add or lose a node, with 3 to 200 nodes in each site. One plan takes 11 ms or more of the controller's event loop at 1,000 nodes.

## Tuning the balancer

Five sites and 4,096 shards, with 20 random additions and removals. Each cell has the highest factor by which a node's shards would grow if it also served those that it shares with one other node, and the mean number of voter sets of a node.

| Cost of an excess overlap | Transfer in a small site | Imbalance weight | 4 nodes a site | 8 | 16 | 200 |
|---|---|---|---|---|---|---|
| Linear; only receivers below the mean | 1/16 of a share | 4 | 1.38, 19 | Moved 1.25 shares | 1.43, 7 | 1.29, 4.6 |
| Linear | 1/16 | 4 | 1.38, 20 | 1.35, 12 | 1.29, 7 | 1.29, 4.4 |
| Linear, four times the weight | 1/24 | 4 | 1.36, 28 | 1.34, 14 | 1.29, 8 | 1.29, 4.4 |
| Squared | 1/16 | 4 | 1.38, 20 | Moved 1.23 shares | 1.29, 7 | 1.29, 4.4 |
| Squared | 1/24 | 4 | 1.30, 28 | 1.354, 13 | 1.29, 7 | 1.29, 4.4 |
| **Squared** | **1/24** | **16** | 1.33, 28 | 1.33, 15 | 1.29, 7 | 1.29, 4.6 |

No node had more than 32 peers. The limit of 1.35 is met on these seeds, which were also used for tuning; the balancer does not guarantee it. I first let only owners below the mean take a lost node's blocks, which left the last block no choice.

**Moving little and keeping few voter sets conflict.** A fifth node must take a part of many blocks, since any two whole blocks share a peer. So after changes a node of a small site is in 15 to 28 voter sets instead of 4 to 8.
Merged epochs remove the rest of the fragmentation, but not this part. Batches keyed by their recipients instead of all five voters would.

**The cost of spreading.** More triples of nodes in three sites share a shard, so the loss of three random nodes more often costs some majority, for fewer shards.

**Not built.** Targets ignore disk sizes. A shard whose target has no room waits for a new node, although another may have room.
