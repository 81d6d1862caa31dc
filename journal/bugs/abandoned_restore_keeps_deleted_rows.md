# An abandoned restore kept deleted rows through an erasure

## How it showed

By reading the manual: staged rows stayed until the group's next restore or deletion. They copy the group's rows, so a row that was deleted
later stayed on every node, while `node erase-deleted` reported success. `backup cancel` did not remove them either.

## Fix

`erase-deleted` fails while a group's state has a `staging_start_position`, and names the group. `backup cancel` deletes the staged rows,
with a `RestoreChunk` that has `discards_staged_rows`. The erasure does not do that itself, because the restore may be running.

That entry first puts the restore's progress row. A watch would otherwise report the range delete of the staging space as the deletion of all rows.

## Cost

One more listing of the groups in each of the two commands.

## Tests

`BackupRepositoryTest.erasureFailsUntilCancelDiscardsTheRowsOfAnAbandonedRestore`.
