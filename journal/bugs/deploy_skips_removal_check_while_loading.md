# deploy_skips_removal_check_while_loading

**Found by** an independent model testing deployments after a restart of all nodes.

**How it showed.** `procedure deploy` activated a version that lacked an active procedure, without `--allow-removal`. A queued message became a dead letter.

**Cause.** The command takes the active names from the nodes' statuses. A node that is still loading reports none, and an empty set passed the check.

**Fix.** `deploy` and `rollback` refuse to activate another version while no node reports the active one's names. Deploying the active jars again, which repairs a damaged one, still works.

**Rejected.** Storing the names in the shard map. It changes a format, and the versions of 0.6.0 would still lack them.

**Cost.** Leaving a version that loads on no node needs `--allow-removal`.

**Test.** `ProcedureRemovalTest`.
