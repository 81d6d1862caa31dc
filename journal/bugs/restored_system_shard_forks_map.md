# A rollback of the system shard forked the shard map

**Found by** an independent model testing position jumps, as the cause of [an undone jump](restored_system_shard_undoes_jump.md). The first fix repeated the jump, and left the fork.

**How it showed.** All voters of the system shard were restored from copies, while a node that shares no shard with them kept a later map. The restored voters committed their jump as a second map with the same version.
The branch that grew longer replaced the other. If that was the restored one, a node that had been added since was told that it was no member, and one that had released a shard was its voter again: intact nodes gave up their data.

**Cause.** The system group orders maps only while it keeps its log. The voters cannot tell a rollback from a power loss, and the nodes that can may be down.

## Fix: provisional maps

| Rule | Reason |
|---|---|
| A jump of the system shard is **provisional**, and records the last confirmed version | That jump marks exactly the starts after which maps may be lost |
| Its version is the time in milliseconds, [plus a margin](later_added_node_restores_lost_forced_map.md) | No version has two maps, and it is above the lost branch |
| While the map is provisional, only jumps and epochs change it | Their members ask again if they are undone, so the branch can be discarded |
| A node with a later confirmed map does not adopt a provisional one. It keeps its own, under a version above both and with new epochs, and that spreads like any map (`ProvisionalMaps.supersedeMap`) | The intact nodes rely on the lost branch |
| The controller confirms the map once no shard has a silent majority | A move or a restore needs a majority of the shard to have its map. So a map that only the silent members have has moved no data |

`force-start` and `recover` confirm the map, and their versions also come from the time, [plus a margin](lost_forced_map_replaces_confirmed_map.md). A [fallback](../map-fallback.md) confirms it too, because it changes a voter.

All of this was settled by reasoning, and only the last design was built.

| Option | Why not |
|---|---|
| Wait for every member before the jump | One dead node would keep the whole cluster down after a power loss |
| Merge the branches field by field | Both may have given one member id to different nodes, or moved one shard. No rule keeps both |
| The controller commits the merge | The system shard's voters may be split between the branches. They then ignore each other's frames, and have no majority to commit it |
| Provisional versions below every regular one | Every regular change of every cluster would need a large step |
| Random versions, with no clock | A confirmed map must outrank a lost one that a minority still has |
| Microseconds | Eight bytes for each epoch; the largest map must fit in one row |

**Cost.** One more map after each start of a majority of the system shard without proofs. Until each shard has an answering majority, nodes are not admitted, shards do not move, and changes of members, backups and restores
get `UNAVAILABLE`. Versions and epochs then have 13 digits, and 6 bytes on the wire.

**Not covered.**
- A wrong clock or a `force-start` can confirm two branches. [Map branches](../map-branches.md) handle that.
- A change that a node outside the system shard commits between the voters' start and their jump, which they request at once, can still repeat a version.

**Tests.** `MapForkScenarioTest` runs with the simulator's check that no version has two maps; it needed an exemption before. `LostMapScenarioTest` loses two node replacements with three sites. `ProvisionalMapsTest` covers the order.
