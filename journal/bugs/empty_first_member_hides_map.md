# empty_first_member_hides_map

**Found by** the model that fixed [recover_gives_up_returned_node](recover_gives_up_returned_node.md), by reading.

**How it showed.** A client or command whose only seed was the empty first member of a node got no shard map, although the node's other members had it.

**Cause.** A seed names only the first member.

**Fix.** An empty first member sends the others' addresses in its redirect, and the client adds them to its seeds. `AdminClient` takes them from the member's status.

**Cost.** One status request for each seed that gives a command no map.

**Test.** `RoutingTest.usesTheOtherMembersOfAnEmptySeed`.
