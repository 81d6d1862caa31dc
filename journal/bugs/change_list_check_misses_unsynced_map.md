# change_list_check_misses_unsynced_map

A false alarm of the simulator's check `change list`. The product is unchanged.

## How it showed

A sweep of random seeds at 12aaf20 found it, in seed 102672: "Member 7 sends reader_cursor=602 to member 2, which lacks position 25 of g4 in batch 601".

| Time | Event |
|---|---|
| 8.320 s | d1 syncs and lists position 25 of g4. The reader a2 has a slow disk |
| 8.363 s | d1 commits map version 6, in which a1 joins g4's shard in place of a2. It then adopts the map, which waits for the next sync |
| 8.366 s | d1 answers a lease request of a2, in a frame of version 6. `ChangeLog.isMissedBy` omits g4, because a2 is no longer a member of that shard |

The group's trace shows neither the adoption nor the reply. Printing d1's map and recent accepts at the reply did.

## Cause

The check exempts an accept once its shard has a new epoch, but it learned of maps only from synced batches. A node acts on a map as soon as it adopts it.

## Why no read is stale

1. The reply's frame has version 6: `RunningNode.adoptShardMap` sends all open frames before it switches maps.
2. `RunningNode.receiveFrame` drops the reply unless the holder has adopted version 6 or later. With version 5 it gets neither the grant nor the cursor.
3. With version 6, `Topology.findVotersIfVoting` is null at the holder, so it serves no current read in the shard. If the map has replaced the grantor instead, the holder's voter set lacks it, and its grant does not count.
4. A replaced member returns only by a join, also after a cancelled move (`MapEditor.startJoin`). It copies from a majority, which includes a voter of each entry that the old epoch chose. Votes of different epochs are never added up.
5. If the holder crashes and loses version 6, it loses the grant and `readerCursor`, which are only in memory. Its stored cursor is written no earlier than the map.
6. If the grantor crashes and loses version 6, it also loses any settling under that map, so recovery lists the accept again. A holder whose cursor has passed it has version 6.

## Fix

`ChangeListChecker` keeps the last map that each process has attached to a frame. It exempts a reply only if that map has the frame's version, and lacks the
holder or the grantor in the group's shard. A map that replaces a third member exempts nothing.

| Option | Verdict |
|---|---|
| Exempt each frame whose version is above the last synced map | Also exempts the shards that the map does not change |
| Add attached maps to `ShardEpochs` | The consensus checks would then rely on maps that are not durable |
| List accepts to former members too | They ignore the groups of shards that they have left |

## Tests

`ChangeListCheckerTest` has the two exempt cases, and three similar ones that must still fail. `LeaseScenarioTest.grantIsUsedOnlyIfItsShardMapVersionIsAdopted`
covers step 2, and fails if the version comparison is removed. Steps 1 and 3 to 6 come from reading the code.

With the cursor's bound of [stale_read_after_lease_reply_inside_sync](stale_read_after_lease_reply_inside_sync.md) removed from 12aaf20, the old and the new check fail
the same 6 of seeds 1 to 400. With the bound, the new check passes seeds 102600 to 102799.
