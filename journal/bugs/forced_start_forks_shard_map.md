# forced_start_forks_shard_map

**Found by** simulator seed 52012986, and shown on real processes by an independent model testing forced starts.

**How it showed.** A change of the map was acknowledged with the vote of a forced old disk, which stopped before the eviction. The skipped peer returned with another map of that version, and the change was gone.

**Cause.** A forced node votes for any entry of the system group, and neither map started a branch.

**Fix.** Each frame of a forced node says that it has skipped peers, so whoever counts its vote knows. While a voter of the system shard does, the others refuse a map that starts no branch.
The controller then starts one with each map, since an eviction may need the end of a backfill first. `recover` always starts one. Other commands get `UNAVAILABLE`.

**Rejected.** Refusing in the acceptor. The refused entry would stay in the leader's tail, ahead of the eviction.

**Not covered.** An entry that was already in a tail when the forced node returned is still committed. Its command has timed out by then, unless the node was forced within three lease durations.

**Other places.** A forced `recover` and a fallback could both follow one map (seed 53038197). `recover` now counts a cutover whose two members survive, and leaves that to the fallback.

**Cost.** A field in `Frame` and one in `Call`, from cluster version 3. Deployments and backups wait while a forced start is unfinished.

**Test.** `UncommittedForcedStartScenarioTest.operatorChangeWaitsUntilAMapHasGivenUpTheSkippedPeer`.
