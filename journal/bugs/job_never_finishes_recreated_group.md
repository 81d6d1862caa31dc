# A job could never finish a group that was deleted and written again

**Found by** an independent model that tested jobs.

## How it showed

After a failed step, `group delete` and a new import, each repeat of the job failed with "Step 0 has committed, but its result has been erased".

## Cause

A repeat replays the group's named ids from step 0. The deletion keeps the ids and erases their results, so the job could not tell whether to go on.

## Fix

The export's head has the position of the last deletion, unless a restore has followed it. A step before that position has left nothing in the rows, so the job skips it, and the next unused id sees the new rows.

## Rejected

- The reset token in the ids. A restore or a recovery changes it too, and keeps the steps' effects, which would then be applied twice. It would also change the ids of running jobs.
- Going on after any erased result. After `erase-deleted`, that would call a finished group again. Such a group still fails.

## Cost

One read for each erased step.

## Test

`JobTest.finishesAGroupThatWasDeletedAndWrittenAgain`.
