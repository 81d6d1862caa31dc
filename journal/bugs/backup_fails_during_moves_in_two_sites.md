# A backup failed while shards moved in two sites

## How it showed

An independent model testing backups replaced a node in each of two sites. `create` failed with `NO_MAJORITY`, although every shard had a majority and committed writes.

## Cause

The lister asks for a range of shards with the same members, and a node refuses the range unless it votes in all of them. Two sites each joined another shard of one range.

## Fix

A range without a majority is listed again, one shard at a time.

## Rejected options

Ending a range where `joining_sites` changes. A node can also stop voting in one shard for a reason that the map does not show.

## Other places

`restore --all`, `cancel` and `erase-deleted` use the same lister.

## Cost

Up to 64 listings in place of one during such moves. If a majority really does not answer, the error can take one more timeout.

## Test

`PartitionListerTest`.
