# render_reverts_moved_node_certificate

**Found by** an independent model testing deployments.

**How it showed.** `cert create-node` refused the name of a moved node, and the next `deploy render` gave the node the certificate of its old host.

**Cause.** No command could change the hosts of a name, and `render` copied any certificate with the name of the node.

**Fix.** `create-node` replaces the certificate of a node if the hosts differ, and keeps its key. Before it copies anything, `render` applies the start-up check of the node to each certificate, which also refuses one of a client or an expired one. The manual says how to replace a revoked key, which `render` cannot recognize.

**Rejected.** Letting `render` issue the certificate itself: it would drop further hosts that the operator has added.

**Cost.** One expired certificate stops `render` until it is renewed.

**Test.** `DeploymentTest.renderGivesAMovedNodeOnlyACertificateForItsNewHost`.
