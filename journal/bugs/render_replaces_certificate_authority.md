# render_replaces_certificate_authority

**Found by** an independent model testing deployment.

**Symptom.** With `ca.key` kept offline, a second `deploy render` created a new CA and overwrote `ca.crt`, with exit status 0.

**Cause.** Whether a CA existed was decided by its key alone, so that an interrupted creation could be repeated.

**Fix.** A CA exists if its certificate does. Rendering then fails with the key's path if it must sign, and `cert create-ca` refuses. After an interrupted creation the message says to delete the unused certificate.

**Cost.** None.

**Tests.** `CertificateAuthorityTest.neverReplacesAnAuthorityWhoseKeyIsElsewhere`, `DeploymentTest.laterRenderKeepsTheAuthorityAndTheClientSettings`.
