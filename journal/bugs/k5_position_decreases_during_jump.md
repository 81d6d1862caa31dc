# k5_position_decreases_during_jump

## How it showed

[A review](../code-review.md) named it. An independent model testing the known bugs read one group at two sites in turn during a restore from another cluster, and got position
1799418380642003 and then 3.

## Cause

The offset changed at each node when that node adopted the map. A reader with the old map kept its leases, and answered alone.

## Fix

Every jump renews the epochs of its shards. A node that adopts one takes no part in those shards, and neither grants nor uses a lease, until each of their other members has the map or has lost
this node's earlier grants (`LeaseGrantor.recordJumps`, `PendingJumps`). A current read at the new positions needs a majority of such nodes. That meets the majority behind any older lease, so no such lease is left.
Calls wait in the `CallTable` meanwhile.

The report suggested two maps: the first stops lease reads, and the controller waits one lease before the second. But the controller cannot know that a shard's voters have the first map. Two that are cut off from
it go on granting each other leases.

**Cost:** the shards pause for one round trip, or for up to 2 s if a peer has just failed. A message that was dropped meanwhile is resent after 0.5 s.

That left two cases with a reader that is cut off within 2 s of the jump: a node that restarts during its wait forgot it, and a snapshot read needs no majority. Both ended when
[groups began to apply a jump with an entry](jump_read_precedes_tail_commit.md), which commits only once each reader has it or has lost its leases.
On the code before that, `JumpScenarioTest.isolatedReaderIsNotBehindASnapshotAtAnotherSite` showed the fault with a restart. Its schedule without one did not.

## Tests

`JumpScenarioTest.currentReadsDoNotGoBackWhileAReaderLacksTheJump`. The original reproduction passes on real processes.

## Two related leads

**A ballot reused at term 0,** after a shard has moved away and back. The member has then forgotten its ballots, and has the same incarnation. `ShardCopier.finishCopy` starts a new term after every copy, which was added to save
elections and also closes this. `ReturningShardScenarioTest` now requires it. Its first version also passed without that term, because a takeover during the move had started one.

**Terms that are too low after a rollback.** `ShardTerms.mergeTerms` ignored a shard of which the node is the former voter. Its resync therefore did not restore that shard's terms, although a joining member
may copy them from a majority in which only this node had promised them. It now merges the terms of every shard that the node stores. `ShardTermsTest` fails without that; no schedule was built for the lost commit.
