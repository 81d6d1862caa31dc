# joiner_sets_restored_voters_aside

**Found by** the simulator without its exemption for set-aside disks (seeds 73000037 and 73000157).

**How it showed.** Two voters of three were restored while the third site was being rebuilt. The joiner proved their rollback, both set their data aside, and `recover` emptied their groups.

**Cause.** `force-start` could not overrule a joiner, so its proof was final. No resync listed a joiner, and its copy of the lost history would have forked the shard later.

**Fix.** A joiner's proof is treated like any other. The resync of a forced start lists the joining members too, and takes their later logs. They count in no majority.
A fork that it finds is probed once the joiner votes.

**Rejected.** Giving the joiner up. It is often a voter of other shards, and has their latest commits.

**Cost.** A forced resync waits for a joiner that has answered its start-up check.

**Test.** `ExemptLossScenarioTest.restoredVotersKeepTheirRowsAlthoughOnlyAJoinerProvesTheirRollback`.
