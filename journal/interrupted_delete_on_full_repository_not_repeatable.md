# interrupted_delete_on_full_repository_not_repeatable

## How it showed

An independent model testing [the delete in a full repository](delete_cannot_free_full_repository.md) let an S3 mock fail while the packs were removed. The repeat gave `NOT_FOUND` and freed nothing.
Release 0.2.0 did not have this bug.

## Cause

A full repository refuses the tombstone. The delete removes the manifests and the indexes before the packs, so nothing names the backup during its longest phase.

## Not fixed yet

| Option | State |
|---|---|
| Remove unused packs before reporting `NOT_FOUND` | Rejected by reasoning: a mistyped id would then empty a repository whose manifests are missing, such as one that is still being copied |
| Remove the backup's indexes after its packs | Not tried. An index without a manifest protects its packs, because a `create` may still finish with it, so the [commit protocol](backup-commit-protocol.md) needs a new argument |

## Test

`CommitProtocolTest.repeatOfAnInterruptedDeleteFreesAFullRepository`, which is expected to fail.
