# client_makes_backup_unrestorable

**Found by** an independent model testing limits and tenants.

**Symptom.** A tenant sent `SetPlacement` with a named id and a site name of 22 MiB. Every later backup was "intact", and `restore --all` failed
with `LIMIT_EXCEEDED` after it had started.

**Cause.** The refusal quoted the name and was recorded forever. A chunk assumes that one more row fits in a commit, and `verify` did not
check the encoded size of that commit.

**Fix.**

- `KopraException.createError` truncates every message to 16,384 characters. A limit on site names would have covered one field of many.
- A `RestoreChunk`, which any client may send, is refused if a record exceeds the largest that a commit can leave.
- Existing data and backups may have such records, so the restorer cuts an oversized one down to its position and truncated error.
- `verify` builds each commit as the restorer does, and runs the node's whole validation on it.

**Other places.** An undefined error code in a client's chunk becomes `INVALID_REQUEST`; refusing it would block the restore of backups that
already have one. A client could also take its group to position 2^53 with `min_position`, after which no backup could be restored into another
cluster, whose positions must start above the backup's. Such a position is now ignored in that choice. A forged floor is
[refused](restore_with_slow_clock_repeats_id.md). Rows, results and messages already have limits that fit in a chunk.

**Tests.** `BackupRestoreTest.restoresWhateverAClientHasStored`, `GroupRestorerTest.shortensAnOversizedRecordOfAnEarlierRelease`,
`RestoredTransactionsTest.replacesAnUndefinedErrorCode`.
