# lost_map_sets_restored_voters_aside

Also `lost_map_leaves_shard_without_survivor`, which has the same cause.

**Found by** reading and by simulator seed 21013186, and shown on real processes by an independent model testing recoveries.

**How it showed.** The voters of the map were restored to copies from before a move, and served. When the other nodes returned, all three set their data aside, with their later commits and with shards that had never moved.

**Cause.** Their map was provisional, so the lost one replaced it with no conflict. One voter had then lost a shard in which it had voted, and that shard's new member had seen lost incarnations of the others.

**Fix.** The two maps conflict if the lost one has given other members to a shard that has a new generation in the provisional branch. A node that stores such a shard does not leave its branch by itself.
No report of a loss counts across a conflict, so every disk keeps its data until `select-map`. That command now counts the shards whose voters are on the discarded side.

**Other places.**
- A node kept its records of former peers for ever, and a later move made them evidence (seed 53023754). It now discards the record of a member that shares no shard with it and has got a new generation.
- A former voter ignored its successor's report of a loss, while the successor dropped its listings. It now asks that member again, and believes the answer.
- A running node asked a starting one for the map of another branch only if its own was inactive, and reported a conflict that was none (seed 53064279). It now always asks.

**Not covered.** If the operator selects the lost map, the restored voters still set aside all their shards.

**Cost.** The operator must run `select-map`, where `recover` was needed before. The rule applies from cluster version 3.

**Test.** `CutoverRollbackScenarioTest.restoredVotersKeepTheirLaterCommitWhenALostMapReturns`.
