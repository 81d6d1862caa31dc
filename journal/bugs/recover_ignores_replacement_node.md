# recover_ignores_replacement_node

**Found by** an independent model testing release 0.5.0.

**Symptom.** a1 is replaced by a2 while it is down. b1 and c1 lose their disks, a1 starts again, and `node recover b1 c1` runs with the old seeds.
The recovery used a1's map and rows. a2, which ran and had every commit, set its data aside.

**Cause.** a1's map has no a2, and no member contacted a removed node. Nothing on a1's disk tells this from a history with no replacement, so a2 must speak first.

**Fix.**

- The map keeps the addresses of the last 64 members that were silent at their removal. A node that lacks a majority, running or starting, announces its map to those,
  and to draining, leaving and absent members, whose shards may have moved in the same way. A healthy cluster sends nothing.
- A starting node gives up lost members only three lease durations after its start, so that the announcement arrives first.
- The confirmation lists the survivors.
- If a2 is down or cut off, no rule can refuse the command. a2 then recognizes [another branch](../map-branches.md) and keeps its data. `node select-map` and a second recovery bring every commit back.

Rejected by reasoning: keeping an address until its node acknowledges the removal. Most replaced nodes never return.

**Tests.** `StaleSurvivorScenarioTest`. Without the announcements, a1 ran with map version 1 in all four cases: decommissioned or drained, with a running or a restarted successor.
