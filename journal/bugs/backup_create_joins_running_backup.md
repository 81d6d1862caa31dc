# A second `create` joined a running backup

## How it showed

Found by an independent model testing backups. It reported the first command's backup, which lacked commits that were acknowledged before
the second started.

## Cause

Nothing distinguished a stopped command from a running one.

## Fix

A command rewrites `leases/RUN` every 2 s, and marks it released when it fails. The next command refuses if the lease changes, and resumes
if it is released or unchanged for 16 s. It compares contents, not clocks. The result has `is_resumed`.

## Rejected options and wrong guesses

Renewing the cut in the shard map every few seconds would send a new map to every node each time, and make each listing write back all
changed replicas. A `--resume` option would break the documented rerun.

## Other places

A command that is paused, or cannot write for 16 s, counts as stopped. Both may then work on one cut, which the commit protocol tolerates,
and the second reports that it resumed.

## Cost

A PUT every 2 s, and a wait of 16 s after a SIGKILL.

## Tests

`BackupRepositoryTest.secondCommandDoesNotJoinARunningBackup` and `CutLeaseTest`.
