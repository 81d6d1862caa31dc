# render_discards_client_config_edits

**Found by** an independent model testing deployment.

**Symptom.** A second `deploy render` reset `site` and dropped `dial_addresses` in `client.yaml`.

**Cause.** The file was always written anew.

**Fix.** An existing file is rewritten only if its seeds have changed, with its other settings. The nodes' certificates are still copied from `certificates/`, which is how a renewal reaches them; docs/operations.md now names that source.

**Cost.** Comments in the file are lost when the seeds change.

**Test.** `DeploymentTest.laterRenderKeepsTheAuthorityAndTheClientSettings`.
