# forced_start_commits_old_map_tail

**Found by** the author of the fix for [forced_start_forks_shard_map](forced_start_forks_shard_map.md), by reading.

**How it showed.** A map was in one voter's tail when a forced node returned, and their election committed it. The skipped peer had another map with that version and branch.

**Cause.** Only new proposals had to start a branch.

**Fix.** While a voter of the system shard has skipped peers, a node that reads a later map of its own branch does not adopt it. It commits that content as the first map of a branch from its own map.

**Cost.** A map that was committed properly, and has reached no running node, is treated alike. Its layout is equal, so no conflict follows.

**Test.** `FailingSeedScenarioTest.mapThatAForcedNodeCommitsFromATailStartsABranch`.
