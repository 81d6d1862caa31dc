# cert_signs_with_mismatched_ca_key

**Found by** an independent model testing the replacement of a CA.

**Symptom.** With two certificates in `ca.crt`, or the old `ca.key` beside a new `ca.crt`, the commands wrote certificates that nothing verifies, over valid ones. `cert renew ca` dropped the appended CA.

**Cause.** `ca.key` was paired with the first certificate of the file, unchecked, and a renewal wrote one certificate.

**Fix.** `loadAuthority` chooses the certificate that verifies a signature of the key, or refuses. A renewal keeps the file's other certificates.

**Cost.** None.

**Test.** `CertificateAuthorityTest.usesTheCertificateOfItsKeyWhileItIsBeingReplaced`.
