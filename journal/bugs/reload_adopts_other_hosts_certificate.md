# reload_adopts_other_hosts_certificate

**Symptom.** A node adopted another host's certificate, or one without `serverAuth`. It stayed ready, and no new connection reached it.

**Cause.** `NodeTls` verified its certificate only as a client's.

**Fix.** Before it adopts files, `NodeTls` runs a peer's handshake with them in memory, through `StreamDialer.createTlsHandler`. Comparing the names by hand would have duplicated the rules for wildcards and IP addresses.
A node also refuses to start with such files. The client had the same kind of bug with a mismatched key, and now shares `TlsFiles.readMatchingKey`.

**Tests.** `CertificateAuthorityTest.neitherLoadsNorReloadsTheCertificateOfAnotherHost` and `clientRefusesTheKeyOfAnotherCertificate`.
