# backlog_drops_needed_fetch_reply

## How it showed

`OutageScenarioTest.returningSiteFetchesLongLogsAtOnceIfTheMajorityNeedsIt` failed after [a fix](recover_joins_tail_with_named_ids.md) added 10 bytes to each entry:
writes that needed the vote of a returning site took 697 ms, against a limit of 400 ms.

## Cause

The first guess was that the larger entries had crossed a frame or reply limit. A trace ruled that out: all 30 replies left the leader in the same millisecond, far below both limits.
They arrived in two event loop iterations, 24 and 6. The first 24 made the storage backlogged for a few milliseconds, so `Learner` dropped the other 6, and the accepts behind them.
Nothing asked again until the leader's retry, 600 ms later. The fault is older than the larger entries, which only changed the schedule. A returning site causes such a backlog itself, exactly when its vote is needed.

## Fix

A dropped foreground reply is requested again once the backlog has been written, unless the replica has advanced or the storage is backlogged again. The leader answers a fetch with the entries and its accept.

| Rejected | Why |
|---|---|
| Keep the reply until the backlog is written | The drop is what bounds the heap |
| Repeat after every drop | Each regular retry would start another chain of repeats, with replies of up to 12 MiB, to a store that is already behind |

**Cost:** at most one more fetch for each group in each retry interval, and only after a drop.

## Tests

The test above, unchanged. It was found and checked in the simulator only.
