# deleted_group_id_is_never_erased

Open. No fix can hide from a guess that the id has existed. A hash in place of the plain id is possible, and is not built.

**Found by** the author of [the erasure of backups](../backup-erasure.md).

**How it shows.** A deleted group's id stays in its header on every voter, and in later backups. The mail server's ids are addresses.

**Cause.** The id is the key of what must outlive the deletion: the log position, which is never reused, the records of named transaction ids, and the marks of applied messages. Each receiver also keeps a mark under its sender's id.

**Why it cannot be erased.** Commit the named transaction `signup` in group G, and delete G. A repeat must not execute, also after a restart or a restore. In a cluster where G has never existed, the same request must execute.
So whoever has the files or a backup can start a node, send that request for a guessed address, and learn whether it was a group. Only giving up exactly-once commits removes that.

| Design | Objection |
|---|---|
| Drop the header once the deletion is stable | A group that is written again would repeat positions, and a resend or a redelivery would execute twice |
| Backups omit deleted groups | The same after a restore. A deleted group may also have messages in its outbox, or hold other senders' dead letters |
| Key the remains by a hash of the id | Every protocol message, index and backup format names a group by its id. And a hash confirms a guessed address |

**Remedy.** Use ids that name no person, and keep the name in a row of another group.

**Test.** `KnownBackupBugsTest.backupAfterAnErasureLacksTheDeletedGroupsId` stays as an expected failure.
