# old_backup_with_prefix_never_restores

**Found by** an independent model testing upgrades and backups.

**How it showed.** A backup of 0.5.0 had undelivered messages from `user-1` to `user-2` with the prefix `user`, which 0.6.0 no longer allows. `restore --all` was refused for ever. With several chunks of messages, every leader of the group halted.

**Cause.** `Outbox.enqueueMessage` checked permissions, and three kinds of caller use it. Only a new commit can be refused. The enqueuing of staged messages and the firing of a timer run outside any `catch`, because nobody could get their refusal.

**Fix.** `Outbox` refuses nothing. `Authorities.checkReceivers` runs where a message is first accepted: in a commit's writes, and when a timer becomes pending. The receiver checks again, so such a message becomes a dead letter,
as it does in an upgrade. A group that 0.6.0 has left in `is_enqueuing` continues at its next call.

**Rejected.** Catching `KopraException` around the evaluator. The node would live, but the group would answer every call with the same error for ever.

**Other places.** `ArbitraryCommitsTest` fills every field of a commit and of a restore chunk with seeded extreme values, by reflection, so new fields are covered too. After each valid one it fires timers, steps the value index and the erasure, and exports the group.
Any exception fails it.

**Cost.** None.

**Tests.** `CancelledRestoreTest.enqueuesAMessageWhosePrefixDoesNotCoverItsReceiver` and `ArbitraryCommitsTest`.
