# `group list` omitted the shards that moved while it ran

**Found by** an independent model that tested membership changes.

## How it showed

With all nodes replaced during a slow listing, the command printed 2,000 of 6,000 groups, and exited with 0.

## Cause

`GroupLister` asked the voters of its first map for all their groups. A node that had lost a shard answered without it, and that counted toward the majority.

## Fix

`group list` and `dead-letter list` use `PartitionLister`, as backups and jobs do. It names the shards, a node that does not vote in them refuses, and the lister then fetches the map again.

A voter's header also shows only what the voter knows to be committed. So a group with undecided entries passes every filter of such a listing, and a current read decides:
whether it exists, for `group list` and jobs; whether it has dead letters; and whether it has staged rows, for `erase-deleted` and `backup cancel`. For before-images it simply gets the releasing entry.

The passes of `erase-deleted` on the nodes were already repeated if a shard's voters changed.

## Cost

More requests: one for each partition and site. One read for each group that is being written.

## Tests

`GroupListerTest`, `PartitionListerTest`, `ListingScenarioTest`.
