# named_id_sends_message_twice_after_restores

**Found by** an independent model testing restores.

**Symptom.** Back up (`older`), commit a transfer with a named id and a message, back up (`newer`). After `restore newer --all` and
`restore older --group sender`, a resend ran again, and the receiver applied the message twice.

**Cause.** `applyUndoPolicy` took every record from before the last cluster restore to have lost its messages. That is false for the ids
in that restore's backup. Only their restored records said so, and the next restore deletes those.

**Fix.** One rule for this bug and [its opposite](k7_older_restore_refuses_named_id.md): the receivers have an id's messages if it ran
after the last cluster restore, or if that restore's backup had them. Each restore writes a `SentMessageMarker` with its position for
every named id with messages in its backup. The group's state has the position at which the last cluster restore began. A marker from
before that position has expired; any other refuses the id. Backups hold the markers, so a refusal survives being backed up.

| Option | Result |
|---|---|
| Ignore the placeholders of 0.2.0 below the last cluster restore | Fixes the opposite bug, and spreads this one to new clusters |
| A stamp in the group's own record | Rewrites results of up to 1 MiB, of which a chunk names thousands, so the entry has no bound. The erasure that a deleted group's last chunk starts would also overwrite the stamp, since an entry does not read its own writes |
| A row space of markers (chosen) | Rows of about 30 bytes, with no user data |

A marker keeps its previous position, which counts until a restore finishes. So an abandoned restore changes no answer by itself. If a
group restore finishes next, the abandoned run's markers count too; that errs towards a refusal, until the next cluster restore.

**Data of 0.2.0** has no markers for its cluster restore. Once a group restore follows such a restore, every older named id with messages
is refused, as the manual says of group restores.

**Other places.** An id that had `TRANSACTION_UNDONE` in the backup gets a marker too. Restoring a *receiver* alone still loses or repeats
effects, which no sender can know.

**Cost.** One more row for each restored named id with messages, and one more read for each new named id of a restored group. Release
0.2.0 would ignore the markers, and refuse a backup that has one.

**Tests.** `RestoredTransactionsTest.refusesANamedIdWhoseMessagesAClusterRestoreKept`. `RestoreSequenceTest` runs 600 seeded sequences of
finished and abandoned group and cluster restores in two clusters, and counts the receivers' effects. On the old code it finds both bugs.
