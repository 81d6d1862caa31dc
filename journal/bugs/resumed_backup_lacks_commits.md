# A resumed backup lacked acknowledged commits

## How it showed

The manual described it. `backup create` within 25 minutes of a killed or failed one continued at the old cut, and exited with 0. A script
that retries a backup and then takes a cluster down lost the commits between the two commands. Only `is_resumed` in the result told.

## Fix

Every `create` takes a new cut. A failed command ends its cut, and the next command ends that of a killed one. The stopped backup is the
first base of the new one, so a partition that it had indexed costs only its changes. That path existed for an expired cut, and is now the
only one. `BackupManifest.is_full` lets `--full` reuse a stopped `--full`, which shares nothing with a finished backup.

A resume finished the stopped backup. Now it would stay unfinished, and keep the rows of its cut for ever. So the next successful `create`
deletes it. Its command may only be paused, just before its manifest: `deleteIfUnfinished` removes `started/ID` and then reads
`finished/ID`, while the command writes the second and then reads the first. So a backup that reports success is not deleted.

## Rejected options

- Finishing the old cut, and then making an incremental backup. It keeps the resume path, holds before-images longer, and copies the
  changed chunks of the remaining partitions twice.
- Letting `delete` remove each unfinished backup that has a later one with its cluster id. A copy of the cluster has that id, and its
  backup may be running. `create` knows the cluster's own run ids.

## Cost

The rerun lists every partition again, and copies what has changed in the finished ones.

## Tests

`BackupRepositoryTest.backupAfterAStoppedOneReusesItsChunksButNotItsCut` and `backupAfterAFailedOneHasTheCommitsSinceThen`;
`CommitProtocolTest.deleteOfAStoppedBackupKeepsOneThatReportsSuccessInAnyInterleaving`.
