# recover_needs_lost_system_group

**Found by** a model that wrote a script for [recovery_hands_map_to_group_without_rows](recovery_hands_map_to_group_without_rows.md). It was not run on real processes.

**How it showed.** Of five sites, two were restored from copies and two were wiped, while the fifth, a witness, was joining. After `force-start`, a fallback made the witness a voter. Every `recover` was then refused with `Another change to the shard map is in progress`.
Seed 121001141, with a loss on b39075d1, reaches the same wait with no restored survivor. Two forced full replicas had continued the system group with a witness, and then began to discard their disks. The skipped full replica was behind that witness's stable position.

**Cause.** The three voters are a majority, so `recover` goes through the system group. Its only surviving full replica is behind the witnesses' stable position, so it answers no request.
No node reports those rows as lost, since that needs an answer from every voter.

**Attempt.** `ShardMaps.requiresForcedReconfiguration` counted only the voters without a backfill, and the recovery then started. With the refusal lifted for forced changes too, the script's cluster converged and passed its audit.
Neither is in the product. They also force the map whenever a node is lost during a peer's backfill, where the system group usually works, and its controller can commit a second successor of the same map.

**State.** Open.

**Test.** `FailingSeedScenarioTest.recoveryStartsIfTheSurvivingMajorityLacksTheRowsOfTheSystemGroup`, which is expected to fail.
