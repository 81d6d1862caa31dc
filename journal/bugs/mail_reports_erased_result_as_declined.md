# mail_reports_erased_result_as_declined

**Found by** an independent model testing the clients.

**Symptom.** A booking is accepted, its response is lost, and its group is deleted before the client resends it. `runAction` reported the booking as declined,
and `bookConditionally` threw `IndexOutOfBoundsException`.

**Cause.** A [deletion](../group-deletion.md) erases the stored results, and the resend's response did not say so. Empty bytes are a valid protobuf message.

| Parser of a result | Did | Now |
|---|---|---|
| `MailClient`, bookings | Reported a decline, or threw | `Committed` with a null value |
| `MailClient`, other actions | Returned `NO_CHANGE` for a delivered message | The same |
| `Committed.parseConditionalWriteResult` | Reported a false condition | Throws `IllegalStateException` |
| `GroupRestorer` | By reading, failed with "A counter has 8 bytes" | Repeats the chunk, which the group answers from its current state |
| `kopra call` | Printed an empty result | Says that it is erased |

**Options.**

| Option | Problem |
|---|---|
| The mail client treats an empty result as erased | `NO_CHANGE` is empty, and so is the result of an else branch without a counter |
| The same, only after a resend | Still discards those valid results after any lost response |
| Store a flag in each erased record | Records of earlier releases lack it, and a deletion would also rewrite the records that have no result |
| **Derive `Response.is_result_erased` from the group's last deletion** | Chosen |

**Fix.** A lookup sets the flag for a commit that precedes the last deletion. A restore does not copy the backup's last deletion, so it stores the flag in the records that it stages.

**Limits.** An earlier client ignores the flag. Records that an earlier release restored from a backup with erased results lack it.

**Cost.** One field each in `Response` and `TransactionRecord`. `CommitOutcome.Committed` has a fourth component; its constructor with three remains, but a record pattern needs the fourth.

**Tests.** These fail without the fix: `ErasedResultTest`, `ResultEraserTest.resendDistinguishesAnErasedResultFromAnEmptyOneAcrossRestores`,
`TransactionTest.refusesToParseAnErasedResultButParsesAnEmptyOne` and `GroupRestorerTest.repeatsAChunkWhoseResultIsErased`.
On real processes, with a proxy that drops the response, the three forms of call gave a decline, an exception and `NONE` before the fix, and no value after it. The restore's case was not run on real processes.
