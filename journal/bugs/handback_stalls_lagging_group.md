# A returning home stalled a group that it lagged on

Found by an independent model testing outages. A home that had missed 750 MB of one group's log returned, and no write to that group committed for 28 s.

## Cause

The home takes its term back for a whole shard, which fences the successor. The successor passed its writes to the home, whose election deposed it and then waited for the whole log.

## Fix

A candidate that needs more than one reply of missed entries asks a voter for the next. If that voter is a current full replica, it starts an election of its own
(`Repairer.isLaggingCandidate`), in a new round that the home's term does not fence. The home then knows how far behind it is, and refuses the writes that it still holds as
`UNAVAILABLE` instead of electing itself again. It takes the group back once it has caught up.

| Rejected | Reason |
|---|---|
| Only a check of the candidate's mark | A mark may name just the first missed entries, so a candidate may not know its lag |
| Keep the shard on standby until its stream ends | The stream leaves out a group whose log grows faster than it is read |
| Refuse the `Prepare` | The candidate has promised its own ballot, so its next rejection deposes the leader anyway |
| Compare commit positions | A busy group's follower always lags by its tail, so the home could never take it back |

The first two versions of the test passed without the fix: one wrote before the takeover, so the successor had a round of its own, and one wrote through a third site.

Cost: the first write to such a group takes about three more round trips. Test: `HandBackScenarioTest`.
