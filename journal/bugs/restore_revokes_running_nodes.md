# restore_revokes_running_nodes

**Found by** an independent model testing the fix of `revocations_are_not_restored`.

**How it showed.** A new cluster was built with keys that the backup's cluster had revoked. `restore --all` revoked two nodes' keys, after which no change could commit.

**Cause.** The restore repeated each revocation without the guards of `cert revoke`.

**Fix.** A node's status has the hash of its key. Before any change, the command refuses if a key to revoke is its own or a node's. A node that reports no key,
because it is down or runs 0.6.0, counts if a revoked certificate has its name.

**Rejected.** Skipping those keys: the operator would go on with a key that is known to be compromised.

**Cost.** One status request for each member, if there is a key to revoke. A node that is down and once had a revoked key blocks the restore until it runs.

**Test.** `BackupFaultsTest.restoreRevokesNoKeyThatItsTargetUses`.
