# An interrupted delete made the next backup a full one

## How it showed

Suspected in a review of [the delete in a full repository](delete_cannot_free_full_repository.md), and then shown by a test. The delete of the latest backup stopped after it had removed `started/ID`.
The next backup copied everything, into a repository that was short of space, although an older backup was intact. No release had this bug.

## Cause

Two places chose the bases by different rules. `BackupCreator` stopped at the latest finished backup, and `BackupWriter` then dropped it for its lack of `started/ID`.

## Fix

Both use `Repository.listBaseIds`, so the search continues to the older backup.

## Other places

A backup with a tombstone or an unreadable manifest was already skipped. A base that is deleted after the new backup has started still causes a full copy, which is safe.

## Cost

One listing.

## Test

`BackupRepositoryTest.backupAfterAnInterruptedDeleteOfTheLatestOneIsIncremental`.
