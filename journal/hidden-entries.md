# Hidden entries

## Problem

The first copy of a commit that wrote nothing left no record, so [its repeat executed](bugs/repeat_of_writeless_commit_executes_again.md), and
`resolveCommit` reported a committed id as refused. A record that survives an election needs a log entry. An ordinary entry takes a position, so a
watcher that calls such a procedure wakes itself for ever, and a call on an absent group creates it.

## Options

Only the first and the last were built.

| Option | Result |
|---|---|
| An ordinary entry | The loop above. It also makes every concurrent optimistic transaction stale |
| Return an id that never executes | A gRPC client repeats its own id, so this only narrows the promise |
| Raise the floor of ids instead of a record | Also needs an entry, and loses the result |
| An entry that keeps the previous history id | Two replicas with equal ids could have different records, which the scrubber and incremental backups rely on not to happen |
| An entry that clients do not see (chosen) | See below |

`GroupState.hidden_entry_count` is subtracted from log positions. The history chain continues through a hidden entry, and `last_hidden_entry` maps its id to
that of the last visible one. The mapping is keyed by the id, so code that derives a new state, such as a placement change or a recovery, need not clear it.
It stays for one more entry, whose `previous_history_id` a watch must translate. Watches skip hidden entries.

A group with only hidden entries is at position 0, and does not exist: see `GroupExistence`, and [the bugs](bugs/writeless_call_creates_group.md) that led to it.

Resends, named ids and their refusals take a position, as before, except in a group at position 0. `PERMISSION_DENIED` is final only with a position
above 0, so hiding that would have needed a second change to the protocol.

## Costs

- Such a call takes a round trip to a majority and a record, where it was a local read. It also needs free disk space.
- On an absent group it stores a header and a provisional placement. A backup copies that group for its records.

## Not covered

A transaction function of the Java client that writes nothing sends no commit. The id in its outcome was never sent, so `resolveCommit` reports it as refused.

## Tests

The first version gave the next entry the visible id as its predecessor, which stopped the leader. 200 seeds passed nevertheless, because the workload had no commit
without writes; a scenario test found it. The checker now requires a chosen record for each such commit that is acknowledged, directly after the
position in the response. `SingleSiteTest` repeats and resolves such an id on a real node, and watches across hidden entries.
