# The rows of an interrupted snapshot stayed on a witness

Found by an independent model testing erasure. A site was killed while it copied a group's rows, and demoted before it returned. After the group's deletion,
`erase-deleted` succeeded, and that site's page files had a third of the values.

## Cause

Only the transfer on the heap knew of the stored chunks. Every other place that drops rows required `hasRows`, and a replica without rows applies no deletion.

## Fix

A replica that has needed rows may have chunks. That follows from its header, so a restart keeps it with no new field. When such a replica stops needing rows,
`SnapshotReceiver.dropPartialRows` logs a record that drops them, whether an entry, a skip or a fetch has demoted it. Recovery queues the replicas for which that is due.
A shard copy drops the rows of each group that it must not hold and whose full sites ever changed. `LeftoverCollector`
([the scan](deletion_keeps_results_aliased_header.md)) drops what 0.2.0 has left.

Deleting the rows as an effect of the demoting entry was rejected. A transfer survives a demotion and a promotion in one record, and would then install
a replica without its first chunks. So would the replay of a WAL of 0.2.0.

Cost: one range delete for each abandoned promotion. Test: `PartialRowsScenarioTest`.
