# Each backup rewrote the groups whose last entry was hidden

**Found by** an independent model that tested backups. The two omissions below were its leads, from reading.

## How it showed

After one commit without writes to each of 100 groups, or one `erase-deleted`, every incremental backup wrote all of them again.

## Cause

The backup stored the history id that clients see, and the listing has that of the last entry.

## Fix

The export's head has the id of the exported state, and the backup stores that.

## Two omissions from a backup

- A home that lacked only hidden entries passed the comparison of client positions, and was copied without the records of acknowledged commits. With the fix above, that copy would have been reused for ever.
  `ReplicaCopier` now requires the history id of the current read, and otherwise the copy goes through the client.
- After a `cancel` that was killed, a group can still hold staged messages, which no export has. The head now says so, and the backup fails with `RESTORE_UNFINISHED` until a `cancel` has enqueued them.
  Exporting them was rejected: they have the sequences of the earlier backup, which the receivers' new marks could seem to cover.

## Cost

During a rolling upgrade, a group whose current read is served by 0.6.0 is copied through the client. The first backup after the upgrade copies the affected groups once more.

## Tests

`UnwrittenGroupBackupTest`, `ReplicaCopierTest`, `CancelledRestoreTest`.
