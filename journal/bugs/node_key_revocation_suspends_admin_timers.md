# node_key_revocation_suspends_admin_timers

**Found by** an independent model testing erasure.

**How it showed.** After an upgrade from 0.6.0, the revocation of a node's old key suspended an admin's older timer, without a warning.

**Cause.** A timer or message from before cluster version 3 records only a prefix and whether its sender was privileged. A node's key is privileged, so it may have scheduled that timer.

**Fix.** The behaviour stays: exempting those timers would let a stolen node key's timers run after its revocation. Nothing is lost, since `timer resume` and `dead-letter replay` run them.
The manual was wrong, and now states the rule. `cert revoke` prints it for a node's certificate, with and without `--force`.

**Test.** `CertificateRevocationTest` checks the refusal's text.
