# restore_resume_switches_backup

**Found by** an independent model testing restores.

**Symptom.** A restore stopped, a scheduled backup finished, and the command with `--resume RUN` restored that newer backup, with success.

**Cause.** Each invocation chose the latest backup again, and the run id did not identify one.

**Fix.** Half of a run id is a hash of the other half and the backup's id (`RestoreRunIds`). `--resume` opens the backup that matches, and refuses
if it is deleted, or if `--backup` or `FILE` names another. Requiring `--backup` with `--resume` would have broken the documented command, and
still accepted a wrong pair. The progress output and the result name the backup and its time.

**Other places.** A run whose response was lost, and a cancelled `--all`, are resumed by the same path.

**Cost.** A run id that 0.2.0 printed, or an invented one, is refused. A new run does the same work.

**Test.** `BackupRestoreTest.resumedRunUsesItsOwnBackup`.
