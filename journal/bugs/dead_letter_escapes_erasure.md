# dead_letter_escapes_erasure

**Found by** the author of [dead_letters_keep_deleted_senders_data](dead_letters_keep_deleted_senders_data.md).

| `erase-deleted` succeeded while a deleted sender's dead letter stayed | Cause | Fix |
|---|---|---|
| The message became a dead letter during the command | One pass visited the receiver before the delivery, and the sender after it | A second pass checks only dead letters. It starts once the first has found, on all nodes, that no such message is queued |
| The letter was restored, or is from before cluster version 3, and its sender was written again | It has no position to compare with the deletion | An unknown position counts as earlier than the deletion |
| The sender was restored from a backup that followed its deletion and a new write | Every restore counted as undoing the deletion | `LastRestore.deletion_bound` keeps that the backup had one. A restore before version 3 counts as if it had |

The command fails and names the receiver of such a letter. It discards only letters that certainly precede the deletion, as before.

**Cost.** One more pass over the headers. The command can also name a letter that was sent after the deletion, or by a restored sender that was never deleted. Replay or discard it.

**Tests.** `DeadLetterScenarioTest.erasureFindsALetterOfClusterVersion2WhoseSenderWasWrittenAgain` and `secondCheckFindsALetterThatAroseAfterTheVisitOfItsReceiver`; `DeadLetterErasureTest`.
