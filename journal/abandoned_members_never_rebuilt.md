# Two abandoned members are never rebuilt

**Open.** Found by an independent model testing the fixes.

**How it shows.** Site a has three nodes. a1 is forced while b1 and a2 are down, so b1 is [abandoned](forced_node_never_serves.md) in a1's shards. b1 returns, c1 stops, and a2 is forced, so c1 is abandoned in a2's shards.
After c1 returns, all nodes run and all groups are writable, but those shards keep two voters of three. `status` reports that b1 and c1 copy shards, although they copy none.

**Cause.** `MapPlanner.vacateAbandonedMembers` removes a member only if each of its shards has a majority without it. a2's shards need b1, and a1's need c1. `moveShards` fills no vacant join of an abandoned member.

**Suggested fix.** Let an abandoned member set aside and copy single shards, or abandon no member if that creates a cycle. Do not count vacant joins as copies.

**Test.** `MapPlannerTest.rebuildsTwoAbandonedMembersThatAreSourcesOfEachOthersShards` is expected to fail.
