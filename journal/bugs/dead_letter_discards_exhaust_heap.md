# dead_letter_discards_exhaust_heap

## How it showed

An independent model testing clients discarded large dead letters in many groups at once. Nodes exited with `OutOfMemoryError`.

## Cause

The request is only an id, so it was admitted as a small write. Its evaluation read and decoded the whole message outside every budget, although a discard never uses it.

## Fix

The stored bytes are reserved through `EntryBuilder.reserveBytes`, as in [deletes_during_backup_exhaust_heap](deletes_during_backup_exhaust_heap.md). Only a replay decodes the message, after it has reserved memory for each field.

**Cost:** the resolution of a large dead letter waits for a permit.

## Tests

`ResultEraserTest.resolutionReservesMemoryForItsDeadLetterAndDecodesItOnlyForAReplay`. The tester's script holds on real processes.
