# unfinished_restore_is_silent

**Found by** a review of restores, and seen again by an independent model testing them.

**Symptom.** After `restore --all` was interrupted, no message was delivered, and neither `status` nor an alert named the cause.

**Cause.** Only the shard map knew of the restore.

**Fix.** `status` and the console report it as a problem, nodes export `kopra_restore_unfinished`, and `KopraRestoreUnfinished` fires after five
minutes. It is not among a node's problems, since those decide whether the cluster is fully replicated, for which other commands wait.
Ending the restore after a timeout was rejected: deliveries between restored and unrestored groups lose or repeat effects, so the operator
must choose. A [refused restore](restore_refused_after_overwriting.md) no longer stays unfinished.

**Cost.** The alert also fires during a healthy restore of over five minutes, in which no message is delivered either.

**Tests.** `BackupRestoreTest.statusReportsAnUnfinishedRestore`. `NodeServerTest` checks that each alert's metric exists.
