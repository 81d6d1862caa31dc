# A resumed restore forgot its target, and overwrote the live group

## How it showed

An independent model testing restores interrupted a restore into `--target-group inspection`, and resumed it without that option. It overwrote the source group and reported success.
A run with `--other-groups delete`, resumed without it, kept the other groups.

## Cause

The run id [identified the backup](restore_resume_switches_backup.md), but the groups and the policy came from the new command line.

## Fix

The id's hash also covers `--all` and `--other-groups`, or the source and target group, with their defaults. A mismatch is refused before anything changes.

## Rejected options

Taking the options from the id. Two group ids do not fit in 64 bits, and a group's stored state cannot be found without its id.

## Other places

Another `--group`, and `--all` with the id of a one-group run, are refused by the same hash.

## Cost

The error cannot say whether the backup or an option differs, so it names both. A change of `--other-groups` after a refusal needs a new run.

## Test

`BackupRestoreTest.resumeWithOtherOptionsIsRefused`.
