# UIDVALIDITY and repeated deliveries across a restore

## Problem

After a restore, a folder allocates its lost UIDs again. With a prototype, `mbsync` silently skipped the new message. RFC 3501 requires a higher UIDVALIDITY, but the restore has also undone the counter.

## Detection

The account's row stores the group's reset token. Every procedure call and every command's first read compares the two, and a difference renews all folders in one commit.
A write carries its session's UIDVALIDITY, so the check and the write are atomic. A later read of a command fails if the token has changed.

## The new value

| Option | Fault |
|---|---|
| Random, as in James, or from the token | Not higher |
| The time in seconds, or the last value plus 1 | Creating 50 folders in a second runs ahead of the clock, so an undone value is higher |
| The same, plus the commits since the last allocation | Each undone allocation was a commit, so this is higher after a restore. This was the first version. But a rollback undoes the position too: ahead of the clock, two rollbacks got one value |
| The last value, plus the elapsed seconds, plus those commits | After a rollback, 50 undone folder creations are still ahead of it for 50 s |
| The same, plus 65,536 | A rollback can undo the margin |
| The Unix time, never exceeded | [Chosen](bugs/uid_validity_repeats_after_rollback.md) |

A rename keeps the UIDVALIDITY unless the new name has had a higher one, which the name's row remembers.

## Repeated deliveries

LMTP has no message id, so a retry is recognized by the SHA-256 of its sender and bytes.

| Option | Result |
|---|---|
| A named transaction id | Not built. The group would keep a record of every delivery forever |
| A row for each digest, under its day, in the delivery's commit | Chosen. One range delete expires a day. A refusal or a restore leaves no row, so the retry is stored |

Equal bytes without a `Message-ID` or `Received` field may be two messages, such as two alerts of a script. Losing one is worse than a duplicate, so both are stored.

## Faulty variants

| Variant | Failing test |
|---|---|
| A write ignores its UIDVALIDITY | 6 of 9 cases of `restoreEndsASessionBeforeItUsesAReusedUid` |
| The step is 1 | `eachRestoreExceedsEveryUndoneUidValidity` |
| A read ignores the token | The same |
| No elapsed seconds | `rollbacksToOnePositionGetIncreasingValuesWhileAheadOfTheClock` |
| No digest | `storesARetryOnceOnAnyServer` |
| An APPEND ignores its folder's name | `usesCurrentFoldersAfterAnotherServerChangedThem` |
