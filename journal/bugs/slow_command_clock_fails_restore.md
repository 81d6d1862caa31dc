# A restore failed if the clock of the command's host was behind

Found by an independent model testing backups. With a clock 20 minutes behind, `backup restore --all` ended with `OUTCOME_UNKNOWN` at a group that the backup
did not have. Nothing was lost. Release 0.2.0 succeeded.

## Cause

`GroupClient.appendEmptyEntry` dated an id with the host's clock and passed it as a caller's id, because only a resend appends an entry that writes nothing.
The client replaces an id after `TRANSACTION_ID_TOO_OLD` only if no earlier copy may have committed, and a caller's id always counts as having one.
A correct clock failed in the same way at a group whose floor is ahead, as after [the restore of a backup from fast clocks](restore_with_slow_clock_repeats_id.md).

## Fix

After that refusal the commit is repeated once, with an id of the time that the refusal names plus the client's usual margin. A second empty entry is harmless.
The client's rule is unchanged, since for any other commit a new id could apply it twice. The release of an ended backup's before-images calls the same method.

The cost is one more round trip for each such entry, and only after the refusal.

Test: `BackupRestoreTest.appendsAnEmptyEntryToAGroupWhoseIdFloorIsAheadOfTheClock`.
