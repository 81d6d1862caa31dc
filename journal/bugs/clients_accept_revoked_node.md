# clients_accept_revoked_node

**Found by** the list of the manual's caveats.

**How it showed.** The Java client and the commands went on sending requests to a node whose key their own shard map revoked.

**Cause.** Only nodes read `revoked_keys`.

**Fix.** `RevokedNodeKeys` has the client's newest map. A framed stream is checked after its handshake, after its hello and at each new map. A gRPC call of `AdminClient` is checked
by its call credentials, before the request leaves. The node then counts as unreachable, until it has a new key or another node sends a map that unrevokes it.

**What remains.** A client learns maps only from nodes. Until an honest node has sent it the revocation, it cannot tell the revoked key from a valid one. That is part of [revocation_is_not_everywhere](revocation_is_not_everywhere.md).

**Cost.** While keys are revoked, one SHA-256 for each connection and admin call. If every node's key is revoked, `cert unrevoke` reaches none, and the nodes need new keys.

**Tests.** `AccessControlTest.clientStopsUsingANodeWhoseKeyItsShardMapRevokes` and `adminClientSendsNoCallToANodeWhoseKeyItsShardMapRevokes`.
