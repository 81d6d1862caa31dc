# A delayed `cancel` ended a later restore

## How it showed

Found by an independent model testing backups. A cancel's connection stalled, and the command succeeded at another node. The first copy
arrived 25 s later, and ended the restore that had started since.

## Cause

Only starts compared the state that their sender had seen.

## Fix

A cancel is refused if a backup or restore has started since that state.

## Rejected options and wrong guesses

Ignoring it silently would let a live command report a cancellation that did not happen.

## Other places

That covers a later backup too. The other changes name their run, so a late copy affects no other.

## Cost

A cancel that races with a start fails, and has to be repeated.

## Tests

`BackupChangesTest.delayedCopyOfACancelEndsNoLaterRun`.
