# lost_deployment_undoes_later_command

**Found by** an independent model testing the fix of [lost_map_reverts_procedure_version](lost_map_reverts_procedure_version.md), on real processes. No release had it.

**How it showed.** After `recover`, the operator deployed version 1 again, or rolled back to it. A lost node then rejoined, and activated version 2.

**Cause.** A command for the active version left the map unchanged. And `LastDeployment` compared only revision counts, so it took a later rollback for a step of the lost history.

**Fix.** `procedure deploy` and `rollback` store the system shard's reset token in the state, which takes a revision if the token is new. A node repeats nothing if the state has the present token and its own record has another.

**Not covered.** Only the revision counts decide for a version that a backup's restore has activated, or if the token has changed again between the command and the node's return.

**Cost.** One field in `ProcedureState`, in cluster version 3. It stays 0 until a loss of commits.

**Tests.** `LastDeploymentTest.doesNotUndoARedeploymentOfTheSurvivingVersion`, `doesNotUndoARollbackAfterALostRollback` and `repeatsADeploymentThatASecondRecoveryHasLost`.
