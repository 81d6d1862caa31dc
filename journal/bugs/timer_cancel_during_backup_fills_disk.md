# timer_cancel_during_backup_fills_disk

**Found by** an independent model that read the fix of [delete_during_backup_fills_disk](delete_during_backup_fills_disk.md).

**How it showed.** On a full disk during a backup, cancellations of large timers took the free space from 390 MiB to 0.

**Cause.** That fix listed the commits that delete rows, and missed that timers and dead letters get before-images too.

**Fix.** `BackupCuts.maySaveRows` includes timer changes and the resolution of a dead letter. The cleanup of delivered messages still proceeds; its before-images are bounded by the outboxes at the cut.

**Cost.** As for other deletes.

**Test.** `BackupCutsTest.timerCancellationAndDeadLetterDiscardMaySaveRows`.
