# withdrawn_forced_start_empties_groups

Also `forced_start_during_backfill_empties_groups`, which has the same cause.

**Found by** an independent model testing forced starts and recoveries.

**How it showed.** A host rebooted during its backfill while the other full site was down. `force-start` of its current disk emptied the groups. If the command succeeded, it gave up the peer with the rows. If it was withdrawn, that peer took the empty state for a later one.

**Cause.** The first forced resync wrote its decision to the disk before any map had accepted the forced start. The emptied groups also ended the backfill, which made the eviction look safe.

**Fix.** `LostRowsPolicy` has three states. A forced resync only *postpones* a group without current rows: the replica keeps its rows and its log, and gets a mark. Rows are given up in the resync that follows a committed map. That is the eviction, or a new reset token if no peer was skipped.
A backfilling replica is left to its backfill until then, forced or not, so the controller sees that the shard has no intact majority.

**Rejected.** Storing the skipped ids with the first such record, so that no restart withdraws the command. The rows would still be gone before anyone has decided.

**Other places.**
- A resync that could not decide, because a source was silent or the shard was in a recovery, let a witness's skip drop the last rows. It now waits for the silent source, or leaves the replica to the recovery.
- A group counted as lost although the node had the missing entries in its tail. The resync now applies a tail through a state that a source has committed.
- `recover` never committed after a reboot during a backfill, since the rebooted node waited for rows. It now runs.
- The drops in `Learner` need a sender with rows, those in `Retention` a stable demotion, and those in `ForkResolver` and `RejectedRows` a saved copy. `RowFetcher` drops only partial rows. There is no single check in `ReplicaLog`: a source builds the records of a copy, and they name no holder.
- A snapshot read returned the older rows with the previous reset token (seed 53058513). The repeated start now serves no read until the new token is committed.

**Not covered.** The system group is still decided in the first resync, because the map needs it.

**Cost.** One more restart for a forced node that has lost rows and skips no peer. A rebooted node whose rows are behind waits for a silent peer if no other has current ones.

**Test.** `UncommittedForcedStartScenarioTest`.
