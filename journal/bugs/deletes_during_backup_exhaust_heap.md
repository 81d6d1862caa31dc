# deletes_during_backup_exhaust_heap

## How it showed

An independent model testing clients deleted large rows in many groups at once while a backup ran. Each request had a few dozen bytes. Nodes exited with `OutOfMemoryError`.

## Cause

A write during a backup saves the rows that it replaces in its entry. Admission counted the request's bytes, and a job's limit counted what its procedure read and wrote. `BackupCuts` read the before-images past both,
so any number of jobs could each hold megabytes. [The list of bounds](../memory-bounds.md) had wrongly taken the limit for one entry as a bound for the node.

## Fix

`EntryBuilder.reserveBytes` accounts for every allocation that follows the stored rows instead of the call. A job that outgrows a small job's limit stops and waits for a permit, as a large procedure does.
The same mistake was in [dead letters](dead_letter_discards_exhaust_heap.md) and in the pages of results that a deletion erases.

**Cost:** such a write is evaluated twice, and shares the permits of large writes.

## Tests

`BackupCutsTest.smallWriteReservesMemoryForTheRowsThatItSaves` and `ResultEraserTest.deletionReservesMemoryForTheRecordsThatItErases`. The tester's script holds on real processes.
