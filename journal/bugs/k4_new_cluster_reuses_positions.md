# k4_new_cluster_reuses_positions

## How it showed

[The design](../client-positions.md#not-covered) named it as a limit. An independent model testing the known bugs held position 3 of one cluster, created another, and committed
three times there. A write with `base_position=3` then committed over rows that it had never read, and a watch skipped three changes.

## Cause

Every cluster started at offset 0. Only callers that sent `cluster_id` were protected, and a new Java client takes that from whichever cluster answers.

## Fix

`ClusterInitializer` sets the first map's `position_offset` to the time in microseconds, for `kopra init` and `kopra cluster`. No group commits once per microsecond, so
every position of an earlier cluster is lower, unless that cluster has jumped; such a position is beyond the end of the log, and refused too. The offset is in the progress file, so that a
repeated `init` sends the same map. Existing clusters keep their positions.

An optional cluster id in each request was rejected again: it protects only callers that store the id with each position.

**Cost:** positions have 16 digits, and the commit after base position 0 is not at 1. The history checker assumed that it was, and now requires it to be the group's first append.

## Tests

`SingleSiteTest.writesReadsAndDeletesText` requires the first position to be the present time. The original reproduction passes on real processes.
