# restore_empties_kept_procedure_version

**Found by** an independent model testing backups and deployments.

**How it showed.** After `restore --all`, a rollback to a kept version failed because its jar was empty. A backup with version 0 left the later version active.

**Cause.** The restore replaced the groups of all jars, although the shard map keeps its versions. The manifest had no version if the active one was 0.

**Fix.** The restore writes only the jars of the version of the backup, which were complete at the cut, and adds them to the index of jars. The manifest records version 0 once any version has been deployed.

**Rejected.** Restoring each jar that the cluster lacks: the backup does not say which are complete.

**Cost.** A restore no longer repairs the jar of an inactive version; deploy it again. Backups of 0.6.0 do not record version 0.

**Test.** `BackupRestoreTest.clusterRestoreActivatesVersion0AndKeepsALaterJar`.
