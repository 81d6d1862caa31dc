# Transaction ids across a restore

## Problem

A restore replaced a group's rows and kept its transaction records. Deliver 5 messages with named ids, back up, deliver 5 more,
restore, resend all 10: the result was 10 `Committed` and 5 messages.

Reverting all records is wrong too. A cancelled or refused write could then commit, and a write that had enqueued mail to other groups
would send it a second time, because restoring one group does not undo its receivers.

## Options

These were compared by reasoning.

| Option | Result |
|---|---|
| Delete the records above the backup's position at the switch | The switch is one entry, and the number of records has no bound |
| Keep the undone ranges of positions in the group's state | Needs nothing in the backup, but fails when a restore is itself undone. Restore an old backup, replay, then restore a newer backup that contains those writes: their records are in an undone range, so they run twice. It also says nothing for another group or cluster |
| Mark each restored record in place with the restore's id | One read for each record, and an abandoned restore must not overwrite the marks of the last complete one |
| Two more row spaces, staged and exchanged with the two user spaces (chosen) | Blind writes and a switch of constant size. A restored group stores a record twice, and looks up an out-of-order or named id twice |

## The rule

A lookup takes the first of: a record from after the last restore; a record of the restored backup; an older record, interpreted as follows.

| Older record that the backup lacks | A resend gets |
|---|---|
| A refusal, a cancellation, a placement change | The same response |
| A named id that enqueued nothing | A second execution |
| A named id that enqueued messages | `TRANSACTION_UNDONE`; a second execution after `restore --all`, which undoes the receivers too |
| A named id from data format 1, which did not record whether it enqueued | The same, since that is the safe side |
| A generated id | `TRANSACTION_UNDONE` |

## Wrong guesses

- Generated ids were first to be judged by position: kept if at or below the backup's. That is false for a write that an earlier restore
  had undone before the backup was made. So backups now hold generated ids too. After a format 1 backup, which has none, the answer is
  `TRANSACTION_ID_TOO_OLD`, an unknown outcome.
- In a new cluster a record exists only in the restored space, which the next restore deletes. A named write with messages could then run
  again. Staging therefore also leaves a [marker](bugs/named_id_sends_message_twice_after_restores.md) for such an id.

`RestoredTransactionsTest` restores backups of two groups into either, in random order and with abandoned runs, and checks after each
resend that it is committed exactly if the rows contain it once.
