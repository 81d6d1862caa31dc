# watch_delivers_after_certificate_expiry

**Found by** an independent model testing the gRPC interface.

**Symptom.** A watch with a timeout of an hour delivered a row that was written 30 s after its certificate had expired.

**Cause.** The expiry was checked for each request, and never for a response.

**Fix.** `ResponseSink`, which all four kinds of call share, replaces a response with changes by `UNAVAILABLE` once the certificate has expired. `PERMISSION_DENIED` would end the Java
client's watch for good, although its next connection may have a renewed certificate.

**Cost.** None.

**Test.** `AccessControlTest.expiredCertificateGetsNoChangeAndItsAdminClientConnectsAgain`.
