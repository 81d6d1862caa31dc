# A committed shard map can be lost with one further disk

**Found by** the simulator: seeds 21100196 and 22018576 ([audit.md](audit.md)). **Open.**

**How it shows.** Five sites. e has lost its disk, and d has been rebuilt. a commits the map that makes d a voter, and loses its disk before any frame has carried that map or the commit. b and c hold the entry as a tail, and are two of five voters, so they
cannot decide it. The cluster serves nothing until `node recover`. In the map that the survivors have, this is the loss of three of five disks. `status` had not said "fully replicated", since it requires one map version on all nodes.

**Why b and c cannot finish it.** A majority of the system shard, a with d's or e's lost disk, may have chosen another entry, as far as they can tell. No source of the fallback knows the entry to be committed.

**No fix was built.** Some node must learn of the commit first, so a fix has to make d's complete copy count before the map says so. [map-fallback.md](map-fallback.md) rejects that, because a concurrent map may redirect the join.
The window of seed 22018576, in which a removed member sets its data aside before another node has synced its removal, could be closed by removing a member only after a majority has reported the preceding map. That was not tried.

**Test.** `MapLossScenarioTest`, which is expected to fail.
