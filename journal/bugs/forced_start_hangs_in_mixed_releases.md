# forced_start_hangs_in_mixed_releases

**Found by** an independent model testing upgrades. It is a regression of [forced_start_forks_shard_map](forced_start_forks_shard_map.md).

**How it showed.** With a controller of 0.6.0 and a forced leader of the system group of this release, no group served after `force-start`, even once the skipped node had returned.

**Cause.** The forced node refused each map that was not marked as starting a branch. Release 0.6.0 marks none.

**Fix.** Before cluster version 3, it refuses only its own node's maps.

**Wrong guess.** I first took it for any controller that cannot learn of the skipped peers, and 18 placements passed without the fix. This release marks an eviction anyway. The test had to remove the mark from the frames.

**Cost.** Until the finalization, a forced start can fork the map as it could in 0.6.0.

**Test.** `UncommittedForcedStartScenarioTest.forcedStartOfTheSystemGroupsLeaderEndsBeforeClusterVersion3`.
