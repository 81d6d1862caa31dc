# One check for every transition of the shard map

**Problem.** An independent model's design review found one invariant check in the 13,000 lines of `paxos`, `coordinator` and `membership`. Maps are committed, forced or chosen by a fallback,
and nothing validated the result. A wrong map is durable, reaches every node, and makes nodes delete shards.

**Design.** `MapTransitions.checkTransition` runs in the node that has computed a map, before it proposes or saves it. A violation stops that process. The rules that protect data:

- A member holds its site's votes only after a join.
- Only a recovery with a new generation takes a shard below a majority of sources, and it releases none of its own before it ends.
- A changed shard gets a new epoch. A provisional map keeps the layout. A member id names one disk of one node.

| Option, by reasoning | Why not |
|---|---|
| Check in every node that adopts a map | Nodes skip versions, so most rules do not apply. A violation would also stop all of them, at every start |
| Check a map that supersedes another branch | It is no successor of the loser, and only a copy of the winner with new epochs |

Writing the epoch rule showed one violation: the loss of a recovery source that no join named any more changed the shard without a new epoch.
300 simulator seeds and all scenarios then passed with the check on. `MapTransitionsTest` breaks eight of the rules.
