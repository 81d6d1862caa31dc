# stuck_store_costs_majority

Open; no fix was attempted yet. A regression of [stuck_store_keeps_leading](stuck_store_keeps_leading.md), which stays because that bug needed only one fault, and did not end.

**Found by** an independent model testing that fix, in 3 of 3 runs.

**Symptom.** One checkpoint sync took 30 s while another of three sites was down. Reads and writes got `NO_MAJORITY` for 18 to 20 s, although the node's WAL worked.

**Cause.** The node reports itself unhealthy, its peers suspect it, and `hasLiveMajority` does not count it.

**To try.** Give up the groups only while the others have a majority, or count such a node as a voter that does not lead. [deletes_without_space_fail_reads](deletes_without_space_fail_reads.md) needs a similar state.

**Test.** `DiskScenarioTest.nodeWithAStuckStoreCountsTowardsAMajority` is expected to fail.
