# Timers

**Problem.** An application that needed reminders, send-later or expiry wrote its own poller, with no cancellation and no failover. The goals: a timer
commits with its group, fires exactly once, never early by a majority's clocks, within 1 s at p99, with no heap for pending ones, and without a burst hurting other requests.

## The replicated part

A timer is a row by key and, unless it is suspended, a row by (due time, key). `GroupState.timers` has the earliest due time, and is absent in a group without
timers, so such a group's entries, headers and evaluation are unchanged. One entry moves up to 512 due timers to the outbox, and the queue does the rest.

| Option | Outcome |
|---|---|
| A delay on a message in the outbox | Not built. The message either blocks its queue, or is lost once a later one raises the receiver's mark |
| Move to the outbox when due, with a new sequence | Chosen. Exactly-once delivery, dead letters, handler timeouts, permissions and backups of messages in flight needed no change. It costs three commits: firing, delivery and cleanup |
| Run a timer of the own group inside the firing entry | Not built, and the best next step. One commit instead of three, a round trip less, and no call "on its way" after a cancel returns false. The firing would need all that a delivery has for procedures: permits, crash suspicion, handler timeouts and the routing around a missing procedure |

- The firing takes a position. Otherwise an optimistic cancel that had read the timer could still commit, and report that it prevented the call.
- Both row spaces have an alternate, so a restore stages timers and switches them with the rows in one small entry.
- A message without a receiver means "this group". So a restore into another group does not call the original.
- A client can restore a chunk with any stored authority. Such timers are suspended, and a resume intersects their authority with the caller's.
- A named transaction that scheduled a timer counts as having sent a message. After a restore its resend gets `TRANSACTION_UNDONE`, because the call may have run.

## Finding due groups

Each full replica has one key in `metadata`, (home site, earliest due time, group), which is written with its header. Headers are written lazily, so a group whose key is
not stored yet stays on the heap, where its changed replica is anyway. Forcing a write-back for each change was the alternative; it would also store the retained entry, and delete it again.

- The home site is first, so each home has its own queue. In one queue, a follower's window fills with the groups that another site is pacing, and its own timers wait.
- The shard is not in the prefix, since that needs 4,096 cursors. So a dropped shard leaves its keys, and each is deleted when it becomes due.
- Followers track the same groups and check every 100 ms whether they should lead, so a successor needs no recovery. After 2 s a follower also submits a firing, at most ten a second, since each voter may expect another.

Ten million timers in 100,000 groups left the live heap at 61.4 MB, from 60.0 MB. Ten million groups were not run.

## The clock

Replies to clock probes carry the wall time. The confirmed time is the majority's lowest among the sites' latest samples, with no extrapolation, so no clock's rate matters.
The firing carries that time, and the evaluator reads no clock. An extrapolated estimate decides only when to send extra probes, so a leader whose own clock is an hour behind is still punctual.
Samples expire after a lease; otherwise clocks that were wrong at different times form a majority. With one site, the wall clock alone decides: requiring the monotonic clock too would
delay every timer until a restart after a legitimate step forward.

## Pacing

100,000 groups were due at once beside `mail` at 1,000 a second, all on two shared cores. Each line is one run, and the machine's other load varied, so only the large differences count.

| Pacer | Sites | `mail` in budget, before and during | Last timer |
|---|---|---|---|
| Start at 500 a second for each node, never below 200; follow `LiveLatency` | 5 | 85 to 93%, then about 12%, with 933 failures | 138 s |
| Start at 200, never below 20 or the usual rate; decrease 0.2 and increase 0.03 a tick | 3 | 97%, 97% | 352 s |
| Decrease 0.12, increase 0.08; also slow down while the node is slow for seconds | 3 | 93%, 86% | 295 s |
| The same gains; overload of the last two ticks; ignore `LiveLatency` while no node serves clients | 3 | 99.1%, 98.1% | 71 s |

Wrong guesses:

- That 200 firings a second is harmless for any node. It exceeded what 0.4 cores had left. The floor is now low, and steady traffic keeps 1.5 times its usual rate.
- That late writes mean that clients suffer. The second and third pacers stayed near 300 a second for minutes after `mail` had ended, when the only writes were the timers' own.
- That `LiveLatency` always sees an overload. After a slow period its baseline is high, and a burst ran with 80% of the writes late.

The burst has not been measured on dedicated cores.

## Checks

Half of the simulator's seeds use timers. Two faults are new: a minority's wall clocks step by seconds, and a leader fails while a timer change is undecided.

| Faulty variant | Caught by (seeds 2000 to 2009, at the commit "Check TRANSACTION_UNDONE against the restores, instead of as a refusal") |
|---|---|
| The leader's clock alone decides | 2002, `early timer` |
| The firing takes no position | 2000, 2002 and 2004 of the first five, `timer state` |
| A group leaves the heap without rewinding the cursor | 2004 and 2006, `timer progress` |
| The index key is not written | 2000, 2002, 2005 and 2009 |
| A deletion keeps the timers | 2004, `timer state` |
| A replacement keeps the old due time | 2002, 2004, 2005, 2006 and 2009 |
| A restore of the cluster drops the timers | `BackupSimulationTest`, variant `DROPS_TIMERS` |
| Only the home fires | None of 50 seeds; `TimerScenarioTest.successorFiresWithinASecondAfterTheLeadersLoss` |
| Clock samples never expire | `TimerScenarioTest.wrongClocksOfDifferentTimesFormNoMajority` |
| A restart ignores the replicas that it has replayed | None of 50 seeds, since a write-back indexes them soon after the start; `TimerScenarioTest.restartFollowsATimerThatOnlyTheWalHas` |
