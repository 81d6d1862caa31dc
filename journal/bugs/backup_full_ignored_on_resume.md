# `--full` finished an interrupted incremental backup

## How it showed

Found by an independent model testing backups. After a pack was lost and an incremental backup was stopped, `create --full` resumed that
one, and reported success with the missing pack.

## Cause

The branch that resumes came before the test of `--full`.

## Fix

`--full` resumes only a backup without bases. Otherwise it ends the stopped command's cut and takes a new one.

## Other places

An incremental backup that failed on a damaged base was resumed forever. It no longer fails; see [the inherited
damage](k8_incremental_backup_reuses_damaged_chunk.md).

## Cost

The stopped backup's work is lost.

## Tests

`BackupRepositoryTest.fullBackupDoesNotResumeAnIncrementalOne`.
