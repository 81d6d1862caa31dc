# keywords_split_atomic_command

**Found by** an independent model testing the mail server's atomic commands.

**How it showed.** A MOVE of 1,000 messages with 15 keywords each was two commits.

**Cause.** A batch also ended when its result reached 512 KiB, and each change had all keywords twice.

**Fix.** The result lists each flag once, and each change has bitmaps. A command on up to 1,000 messages is never split. If its rows exceed a transaction's limits, it gets `NO [LIMIT]` and changes nothing.
The caller asks for this, so a server of 0.6.0 gets the old results.

**Cost.** A command on messages with about 8 MB of keywords in all is refused where it was split. Smaller sets and DELETE still work.

**Test.** `CommandFailureTest.commandOnOneBatchIsOneCommitWithManyKeywords` and `commandOnOneBatchThatExceedsATransactionChangesNothing`.
