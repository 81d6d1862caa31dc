# large_dead_letters_exhaust_backup_heap

**Found by** an independent model testing backups.

**Symptom.** With no fault and a heap of 540 MiB, `backup create --repository` or `restore --all` of 20 to 48 groups, each with one dead letter
of 12 MB and 950,000 fields, ended a node with `OutOfMemoryError`.

**Cause.** Such a chunk decodes to about 58 MB. A restore or verification counted it as a batch of 2 MiB, and the 8 copies of a backup as 0 bytes.

**Fix.** A `MemoryBudget.Reservation` is resized before each allocation. If the memory is unavailable, the read is unwound, releases all its permits,
waits for the larger size, and is repeated. So a waiting read retains no chunk and cannot deadlock. A chunk above the budget runs alone. The format is unchanged.

- `StoredGroup` reserves for the compressed size, then the size in the frame header, then the field count. Restores, verification and `MessagesInFlight` use it.
- `GroupExport` and `GroupCopier` reserve 17 MiB for a read that may return messages, and the measured size before they decode them. Copies have
  their own eighth of the heap, because the groups that wait for a copy thread hold permits of the other budget.

**Rejected.** The size in the index omits the field count. Assuming the worst case for each large group would restore those one at a time.

**Cost.** A chunk with large messages may be read up to three times, and at 540 MiB such chunks run one at a time. A process has one read of
messages in flight for each 136 MiB of heap. In a copy through a client, that applies to the first pages of every group that uses queues.

**Tests.** `RestoreMemoryTest`, `MemoryBudgetTest`, and `BackupCutsTest.exportReservesMemoryForADeadLetterAndCanBeRepeatedAfterARefusal`. On real
processes, `create`, `verify` and `restore` succeed with 30 groups on one site and with 48 on three.

**Open.** [large_messages_fail_file_backup](large_messages_fail_file_backup.md). From reading, and not reproduced: the commit of a cancelled restore stays in
flight after its reservation has ended, bounded only by the [64 MiB of encoded bytes](restore_exceeds_own_client_limit.md).

A later tester measured the cost: a file backup of 1,500 small groups that use queues, with a heap of 540 MiB, took 20 to 21 s instead of 6 to 7 s, in two runs each.
