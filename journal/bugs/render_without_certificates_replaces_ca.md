# render_without_certificates_replaces_ca

**Found by** an independent model testing the fix of [render_replaces_certificate_authority](render_replaces_certificate_authority.md).

**Symptom.** With all of `certificates/` kept elsewhere, a later render created a new CA and replaced every node's key.

**Cause.** The earlier fix looked for a CA only in that directory.

**Fix.** Rendering refuses, before it writes anything, if a node's directory has a `ca.crt` and `certificates/` has none. Deleting one node's key there still issues a new one from the same CA, which is how a key is replaced.

**Test.** `DeploymentTest.laterRenderKeepsTheAuthorityAndTheClientSettings`.
