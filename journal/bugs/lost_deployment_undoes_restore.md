# lost_deployment_undoes_restore

**Found by** an independent model testing recoveries. No release has it.

**How it showed.** `node recover` lost version 2 of the procedures, and `backup restore --all` restored a backup of version 1. A lost node then returned, and made all groups run version 2.

**Cause.** A command ends the repetition of a lost deployment by storing the map's reset token with its change. The restore activates procedures on another path, which stored none.

**Fix.** Both paths call `ProcedureVersions.addResetToken`.

**Not covered.** A backup from before the first deployment activates nothing, so a lost deployment is still repeated after its restore.

**Cost.** One more map for the first restore after a loss.

**Test.** `BackupFaultsTest.restoreOfTheClusterEndsTheRepetitionOfALostDeployment`, and the tester's script on three nodes.
