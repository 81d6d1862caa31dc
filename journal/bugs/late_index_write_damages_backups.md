# A late S3 write replaced the index of a finished backup

## How it showed

Found by an independent model testing backups. A site was cut off with its PUT of an index in flight. Another site repeated the partition,
and a delete removed the first attempt's packs. Then the PUT arrived. That backup and all later ones named missing packs.

## Cause

Both attempts wrote one name, guarded by a check and a separate write.

## Fix

Each attempt has its own name, and the manifest lists the chosen ones; see [the commit protocol](../backup-commit-protocol.md). The totals come
from the same indexes.

## Rejected options and wrong guesses

The reproduction first passed for the wrong reason. Cancelling a task now closes its connection, and the test server then dropped the PUT.
It also passes with a server that stores the PUT regardless.

## Other places

A directory's rename had the same race, and has the same fix. Two commands that finish one backup may replace its manifest, but with one of
the same cut whose packs every delete has kept.

## Cost

Format 3.

## Tests

`CommitProtocolTest.lateIndexOfAnotherAttemptChangesNoBackup`.
