# restored_timer_escapes_prefix

**Found by** an independent model testing timers and permissions.

**How it showed.** A tenant committed a restore chunk to its own group, with a timer row whose stored authority had no prefix. When an admin ran `timer resume-all`, the timer wrote another tenant's group.

**Cause.** The row's authority was stored as the caller had written it. A resume intersected it with the resumer's authority, which for an admin limits nothing.

**Fix.** `RestoredTimers.parseTimer` stores `Authorities.limitAuthority(row, caller)`: the row's prefix if it lies inside the caller's, and otherwise the caller's, with privilege only if both have it.
A caller could schedule any timer with its own authority, so the result never exceeds what it has. `intersectAuthorities` now uses the same function.

**Rejected.** Refusing a row whose authority does not cover the group, as the report suggests. A backup that is restored into another group has such rows, and its restore would fail.

**Other fields that a client writes.** `messages` and their prefixes count only with a `generation`, which needs an admin. Transaction rows, `stored_state` and `is_cluster_restore` affect only the ids of the caller's own group.
A dead letter's authority comes from a delivery or from an admin's restore, and a replay intersects it with the caller's.

**Not repaired.** A row that 0.6.0 has stored cannot be told from an honest one. The changelog says to read the receivers of suspended timers before resuming them.

**Cost.** None.

**Test.** `TimerEditorTest.restoredTimerHasNoPermissionThatTheRestoringCallerLacks`.
