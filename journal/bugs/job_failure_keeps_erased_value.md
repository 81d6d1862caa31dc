# job_failure_keeps_erased_value

**Found by** an independent model testing erasure.

**How it showed.** The build of a unique index failed with a `DUPLICATE_KEY` text that quoted a mail address. After the group's deletion and `erase-deleted`, `job status` still printed it.

**Cause.** A job stored each error's text in an ordinary row of `kopra-jobs`.

**Fix.** A job stores only the code, so later backups have no text either. `job run` prints the texts from its memory. `erase-deleted` overwrites every stored error, which covers the texts of earlier releases, and fails if it cannot.

**Cost.** `job status` shows no text. A repeat of `job run` gets it again.

**Tests.** `JobTest.printsAnErrorTextAndStoresOnlyItsCode` and `resumesAfterAnErasure`.
