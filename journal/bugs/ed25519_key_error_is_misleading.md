# ed25519_key_error_is_misleading

**Found by** an independent model testing the mail server's TLS.

**How it showed.** A valid Ed25519 key was refused as "not an unencrypted PKCS #8 key".

**Cause.** gRPC's reader supports only RSA and EC keys, and the message named only the encoding.

**Fix.** The message and the manual name the two types.

**Cost.** None.

**Test.** `TlsTest.errorForAnEd25519KeyNamesTheSupportedTypes`.
