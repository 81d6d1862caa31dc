# backup_keeps_dead_letter_error_text

**Found by** an independent model testing erasure.

**How it showed.** A handler's refusal quoted a row. After that row's deletion, a restore of the only backup returned the value in the dead letter's error.

**Cause.** Only transaction records had quotes, and an export copied dead letters unchanged.

**Fix.** An export omits each dead letter's error text, except the two constant texts for a deleted receiver and a revoked key. The codes stay. Quotes in the letter were rejected by reasoning: a restore would have to carry them,
and older letters have none.

The same reader predicted two related faults, which unit tests then showed:

| Fault | Fix |
|---|---|
| A record whose error text was omitted lost its `refusal_code`, so a resend after a restore looked like a failed condition | The export keeps that code, and its text says that it is omitted |
| A `DUPLICATE_KEY` text quotes index keys, and only values were compared | The record counts as quoting deleted data, so no backup has that text |

**Cost.** A restored dead letter has no error text until a replay, and neither has one in a saved copy. An incremental backup of a changed group reads its dead letters again.

**Tests.** `QuotedRowsTest.backupOmitsTheErrorTextOfADeadLetter`, `backupKeepsTheRefusalCodeOfAnOmittedText` and `backupOmitsTheIndexKeysOfADuplicateKeyRefusal`.
