# A cancelled `restore --all` left a group with its own rows and the backup's queues

**Cause.** A group's first chunk cleared its outbox, dead letters and high-water marks, but only the last one switched its rows. A `cancel` in between lost the
acknowledged messages of a group that was otherwise unchanged, and sent the backup's messages again.

| Option | Result, by reasoning |
|---|---|
| `cancel` refuses while a group is between chunks | The messages are already lost, and the backup may be too |
| A second set of the five queue spaces | About 40 uses would need the group's state, some of which decode entries without it |
| Stage the messages as opaque rows | Chosen |

**Fix.** The last chunk switches the rows and clears the queues. An outbox can exceed an entry, so further entries enqueue the staged messages, one chunk each.
Any call commits such an entry in place of its own and is resent, so the restore, `cancel` or the next write finishes the group without the repository. A group of one chunk stages nothing.

**Test.** `CancelledRestoreTest`. `BackupSimulation` restores every group in two chunks, so it stages all of its messages.

**A regression of this fix.** All resends of the last chunk had to fit in one request's timeout, so `restore --all` failed with `OUTCOME_UNKNOWN` on a group with a large outbox.
The script of [an earlier bug](old_backup_with_broadcasts_refused.md), with messages to 3,000 receivers, found it on a loaded machine. The restore now repeats that chunk while the group's position advances.
