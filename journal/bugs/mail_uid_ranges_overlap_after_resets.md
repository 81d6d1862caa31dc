# mail_uid_ranges_overlap_after_resets

**Found by** the model that designed [the skip after a reset](../mail-resets.md).

**How it showed.** Two restores of one backup that read the same second started at random offsets of 30 bits. Two histories of 1,000 messages overlapped with a probability of 2 in a million.

**Cause.** The offset ignored the time within the second.

**Fix.** The offset is the millisecond, and then 20 bits of the token. A history uses far fewer than 2^20 numbers in a millisecond, so a later reset starts above all of them.

**What remains.** If the leaders' clocks differ, or the restored rows are not behind the clock, the millisecond is only as good as random bits, and the probability is at most the old one.
No rule removes that: the restore has erased every record of the lost range, so some clock reading and token lead into it.

**Cost.** None.

**Test.** `AccountResetTest.laterRestoreOfOneBackupSkipsTheUidsOfAnEarlierOneWhateverTheTokens`.
