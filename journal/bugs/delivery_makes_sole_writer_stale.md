# Internal entries made a group's only writer stale

Also `backup_makes_only_writer_stale`.

**Found by** independent models that tested queues and backups.

**How it showed.** Half a second after a commit with a message, the group was at the next position, and a commit on the reported one got `STALE_POSITION`. During a backup, the retry of a
delete of over 4 MiB got the same.

**Cause.** The entry that removes delivered messages from the outbox, and the one that only saves before-images, took client positions. No read of rows shows either.

**Fix.** Both are hidden entries, which release 0.6.0 already reads.

**Other places.** A placement change, a timer's firing and a dead letter's removal still take a position. Clients can read what they change.

**Cost.** None.

**Tests.** `MessageGenerationsTest.cleanupTakesNoPosition`, `BackupCutsTest`.
