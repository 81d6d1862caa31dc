# store_stall_sustains_overload

**Found by** the [overload runs](../overload.md#the-store-stalls-first), with an earlier store. Three prototypes that slowed the leaders down failed there.

**How it showed.** On three real nodes, a preloaded library limited one node's page writes to half of the write rate for 40 s. That node refused half of its groups' writes throughout, although another full site was idle.

**Cause.** A node is bypassed if its store makes no progress for 2 s, and sheds its shards if its loop, links or syncs are slow. A store that is slow and makes progress was neither.

**Fix.** A tick counts as late and as saturated while the batches that wait for the store exceed three quarters of their limit. The node then sheds its shards.
It counts without a refusal too, so a follower whose store is as far behind is no receiver, and a cluster whose stores are all slow moves nothing.

**Result.** The refusals ended 15 s after the store became slow. With the load still on, the node had left its standby 5 s after the store's recovery, and took its shards back from 20 s on.
Six writes then got a leader change, after which a client resends. Without the fix, the node also recovered as soon as its store did, so an overload that sustains itself was not reproduced.

**Cost.** The groups of such a node take another round trip. Its store still gets every write, and falls behind for as long as it is too slow.

**Wrong guess.** Giving the checkpoint threads the idle scheduling class for 20 s, at 12,000 writes a second, stalled nothing.

**Test.** `NearCapacityScenarioTest.siteWithASlowStoreShedsItsShards`.
