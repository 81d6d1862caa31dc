# largest_commit_not_retained_for_watches

## How it showed

An independent model testing clients made a legal commit near the size limit. A watch from the position before it could not get that change, although nothing had been written since.

## Cause

The overflow ring of `ChangeHistory` has room for the largest transaction's mutations. It stored the entry's whole effects, which also have outbox rows, before-images and transaction records. Together they exceeded the ring, and the entry was dropped.

## Fix

Effects above that size are stored without the rows that a watch never returns (`CommittedEntry.removeInternalRows`). Smaller ones stay as they are, since filtering decodes them.

**Cost:** one more decoding of an entry above 20 MiB.

## Tests

`ChangeHistoryTest.retainsTheLargestChangeWhateverElseItsEntryWrites`. The tester's script holds on real processes.
