# whole_outbox_unrecognized_after_jump

Found by a model reading the queue code. After a shard's first jump, each delivery read its outbox rows, also when the committed entry held all the messages. It cost only time.

Outbox positions include the time of the jump, and `EntryMessages.isWholeOutbox` compared them with the bare log position. It and `EntryBuilder` now share `OutboxKeys.computeSequencePosition`.

Test: `EntryMessagesTest`.
