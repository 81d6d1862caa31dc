# mail_server_adopts_mismatched_tls_key, mail_server_ignores_renewed_certificate

**Found by** an independent model comparing the server with its libraries.

**How it showed.** A new key without its certificate broke every handshake, silently. A certificate that was renewed with the same key was never served.

**Cause.** gRPC's key manager compares nothing, and reloads only if both files have new times.

**Fix.** `TlsCredentials` reads both files every 10 s, and adopts them only if they match. Otherwise it logs the cause once. At the start, a mismatch is an error.

**Cost.** One signature every 10 s.

**Test.** `TlsTest.adoptsARenewedCertificateButNoKeyOfAnother`.
