# first_release_file_repeats_generated_id

## How it showed

An independent model testing the operator's tools restored a backup file of 0.1.0, and repeated a commit with a generated id whose effects were in that file. It executed a second time.

## Cause

Such a file has neither generated ids nor the group's floor. A target group that had never seen the id had nothing with which to refuse it.

## Fix

The last chunk of a backup without a stored state raises the floor, so older generated ids are refused as expired. The floor is the leader's wall clock, or the creation time of that chunk's own id if that is earlier,
so that a retry of the chunk is still answered. A [separate bound](first_release_restore_forgets_generated_ids.md) has since replaced the floor.

**Cost:** a transaction that began before such a restore and arrives after it is refused, although it never ran.

## Tests

`RestoredTransactionsTest.newGroupRefusesAGeneratedIdThatABackupWithoutIdsMayContain`. The tester's script holds on real processes.
