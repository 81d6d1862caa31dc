# A group that was deleted during a backup stayed on disk

## How it showed

Found by an independent model testing release 0.2.0. After the backup had finished, `node erase-deleted` succeeded, and the group's value was in a
page file that it had just written.

## Cause

The release never appended an entry. It set `is_resend` on an empty write, and the client overwrote the flag because the write had no id. No
test observed the step's effect.

## Fix

- The empty write has a generated id, so the client sends it as a resend.
- `node/BeforeImageCollector` scans a node's headers after each start and each cut, and releases what is left. That covers an interrupted
  command, an expired cut, a restore, and what 0.2.0 has left. Sites wait 5 to 25 minutes, so that normally one does the work.
- `erase-deleted` releases first, and fails if a backup keeps old values.

## Rejected options and wrong guesses

The scrubber visits a group once in 7 days, and its pages are rewritten up to 5 days later, which exceeds the promise of 7.

## Other places

The restore's check of other groups uses the same call, and so now decides their tails as it meant to.

## Cost

A commit, and so a position, for each group that was written during a backup. Each node scans its headers once after each backup.

## Tests

`BackupRepositoryTest.finishedBackupLeavesNoBeforeImages`, `erasureFailsDuringABackupAndReleasesTheBeforeImagesOfAnEndedOne` and
`BeforeImageScenarioTest`.
