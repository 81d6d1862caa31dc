# A restore took another cluster's backup

## How it showed

Found by an independent model. Production and then staging backed up to one repository. In production, `backup restore --group` without
`--backup` put staging's rows into a mailbox, and exited with 0.

## Cause

The default was the repository's latest finished backup, whatever its `cluster_id`. Only a sentence in the manual warned of that.

## Fix

`LatestBackups` makes every default choice. `restore` takes the latest backup of the cluster that it is connected to. `verify` has no
cluster, so it refuses a repository with backups of several: it would otherwise call staging's backup intact while production's is damaged
or has never finished. Both errors list each cluster's latest id. A restore prints its source cluster, and returns `source_cluster_id`.

A `FILE` names its backup, and so does `--resume`, whose run id is a hash of the backup's id and the target cluster.

## Rejected options

- Taking another cluster's backup if the repository has no other. That keeps the command for a new cluster short, but repeats the bug
  when production's backups have never run.
- Skipping a backup whose manifests are both damaged. It may be this cluster's latest, and the restore would silently use older rows.

## Tests

`LatestBackupsTest` and `BackupRepositoryTest.otherClustersBackupIsUsedOnlyIfItIsNamed`.
