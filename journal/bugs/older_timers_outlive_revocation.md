# older_timers_outlive_revocation

**Found by** the author of [revoked_key_timers_still_run](revoked_key_timers_still_run.md).

**How it showed.** A timer from before cluster version 3 fired after its scheduler's key was revoked, and so did every timer that its handler scheduled.

**Cause.** Its `Authority` names no key.

**Fix.** From version 3, a revocation stores the certificate's prefix and role. A timer or message without a key counts as revoked if it has exactly those permissions.
A repeat of `cert revoke` adds them to an earlier revocation.

| Rejected | Reason |
|---|---|
| Store the permissions below version 3 too | No new message names its key then, so every message of the key's successor would become a dead letter |
| Match every authority that the key includes | The revocation of one admin key would suspend the older timers of all applications |

**Cost.** The older timers of another key with the same permissions are suspended too, until they are resumed. Nothing stored tells the two apart.

**Tests.** `TimerEditorTest.revocationStopsATimerFromBeforeClusterVersion3` and `revocationKeepsAnOlderTimerWithOtherPermissions`; `KeyRevocationsTest`.
