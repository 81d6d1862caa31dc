# console_never_uses_renewed_certificate

**Found by** an independent model testing the operator's tools.

**Symptom.** A running console stayed locked out after its certificate had been renewed and the old one had expired.

**Cause.** `AdminClient` replaced a channel only after a connection failure. The node keeps the connection, and answers `UNAUTHENTICATED`.

**Fix.** That status discards the channel. It covers every long user of `AdminClient`, such as a backup.

**Cost.** One call to each node still fails at the expiry.

**Test.** `AccessControlTest.expiredCertificateGetsNoChangeAndItsAdminClientConnectsAgain`.
