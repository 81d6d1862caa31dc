# revoked_key_timers_still_run

**Found by** the list of the manual's caveats.

**How it showed.** A timer fired after its scheduler's key was revoked. A handler that schedules the next timer kept that access for ever.

**Cause.** The stored `Authority` had the caller's permissions, and nothing that identified the caller.

**Fix.** From cluster version 3, `Authority.key_id` has the first 8 bytes of the key's hash. Handlers inherit it, and backups keep it. The leader checks it against
its shard map at the two places where stored work runs: a firing suspends the timer, and a delivery makes a dead letter. A resume or a replay
replaces the id with that of its caller, and still has only the permissions that both have.

**Rejected.**
- Deleting the timers and messages. They are committed data, and most revocations are no attack.
- Holding the message in its outbox. It would block the later messages of valid keys to that receiver.
- A sweep of all groups in `cert revoke`. It would take hours, and race with handlers.

**Not covered.** What was stored below version 3 has no id, and neither have its successors. Nothing records who scheduled it.

**Cost.** 9 bytes in each call, timer and message. While keys are revoked, each firing and delivery compares up to 1,000 prefixes.
The routine revocation of an application's old key also stops its timers and pending messages, including those that maintain a global index, until they are resumed or replayed.

**Tests.** `TimerEditorTest.timerOfARevokedKeyIsSuspendedUntilAnotherKeyResumesIt`, `messageOfARevokedKeyIsADeadLetterUntilAnotherKeyReplaysIt` and `keyIsNotStoredBelowClusterVersion3`.
