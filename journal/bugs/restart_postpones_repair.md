# restart_postpones_repair

**Found by** independent models that read the membership and consensus code. One of them saw a move stall for 4.5 minutes in a healthy cluster.

**Cause.** Three waits could be stretched by a fault.

| Wait | Stretched by | Fix |
|---|---|---|
| The promotion delay | It counted from the start of the leader's process | Heartbeats say for how long their sender has suspected each peer. A process takes that time for a peer that it has never seen live |
| The replacement delay | Each change or pause of the controller restarted it | The system shard's voters pass the controller's counts on in their heartbeats (`AbsenceHandover`). Time without a controller still does not count, and counts over 30 lease durations old are dropped |
| A learner's next pass | It waited ten times the duration of the last pass, which included the outage | At most 15 lease durations |

**Rejected.** A time in the shard map. It would need wall clocks, and a new map for each node that is down for a moment.

**Not covered.** A restart of all nodes at once restarts both delays. The heartbeats' fields need cluster version 3. The stalled move was not reproduced, so the third cause is by reading.

**Cost.** While one source of a move has no cursor, the passes over a large shard take more than a tenth of the time.

**Tests.** `OutageProgressScenarioTest.restartOfTheLeaderDoesNotRestartThePromotionDelay`, `AbsenceScenarioTest.restartsOfTheControllerDoNotRestartTheReplacementDelay`. The learner's bound has none.
