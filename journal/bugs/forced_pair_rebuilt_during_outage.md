# A peer that returned just after a forced start stopped the cluster for a whole rebuild

**Found by** an independent model testing [the fix that gives up skipped peers](k9_diverged_replicas_never_repaired.md).

**How it showed.** a and b were forced to start without c, which returned half a second later. With all three running, some groups accepted no write for 113 s, and a and then b set their intact data aside.

**Cause.** The planner replaced a, because it counted b as a running member of a's shards. But b had skipped c too, so it served no group until a map removed b or c, and neither could be removed before a was rebuilt.

**Fix.** A forced member is replaced only if its shards have a running majority of members that were not forced. Otherwise the skipped members are given up, as the command announces, even if they answer.
A member counts as forced from its first request, since the requests of two members become due at different times.

**Cost.** If one of the forced disks was old, rebuilding both forced members in turn would have kept the commits that only the returning peer held. They now stay in its `set-aside/`, as they would if it had returned two seconds later.

If another shard still needs the skipped member, it is [given up only in the forced members' shards](forced_node_never_serves.md).

**Tests.** `ForcedStartScenarioTest.forcedMajorityKeepsItsDataIfTheSkippedMemberReturns`, which failed before the fix, and `MapPlannerTest.forcedMemberIsGivenUpOnlyIfTheUnforcedMembersAreAMajority` for five sites.
