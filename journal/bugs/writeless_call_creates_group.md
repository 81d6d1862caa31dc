# A call that wrote nothing created its group

Also `watch_waits_at_witness`. The restore's side is in [restore_keep_erases_later_group](restore_keep_erases_later_group.md).

**Found by** independent models that tested hidden entries and watches on real processes.

## How it showed

After a call without writes to an absent group, 120 reads put the group at position 1 and into `group list`, and "create if absent" got `STALE_POSITION`.
The group's home was the site of that call, not of its first write. A watch that waited at a site which that call had made a witness missed the first commit until its timeout.

## Cause

Five places each had their own test of existence: a placement, a log position, a client position, a stored header, and `is_deleted`. The hidden entry satisfied some of them.

## Fix

`GroupExistence` is the one definition: a group is unwritten if it has no entry, only hidden ones, or the flag `GroupState.is_unwritten`. Listings, exports and the choice of the home use it.

- At position 0, a placement refresh is a hidden entry. So is the record of a resend, a named id or a refusal, which includes `resolveCommit`.
- `PERMISSION_DENIED` and retryable refusals still take a position, since released clients and retry tokens need one. They set the flag.
- The flag needs cluster version 3. A leader of 0.6.0 would keep it through a write, and the group would vanish from lists.
- The entry that ends the unwritten state gets a new first placement, if its client is at another site than the provisional home. That is decided after the evaluation, since only then is a call known to write.
- A replica ends its waiting watches as soon as its committed placement makes it a witness, whatever the position.
- A restored record keeps position 0.

## Rejected

- No placement before the first write. The records are rows, and need sites that hold them.
- A new first placement for each call at position 0. Calls from two sites would move the rows back and forth.
- No refresh at position 0. The full-disk bypass and the scrubber need theirs.

## Not repaired

A group that 0.6.0 has already moved to position 1 looks like one whose rows were deleted, so it exists. `kopra group delete` removes it from lists.

## Cost

A group's calls are evaluated one per job until its first write. A first write from another site than the provisional home copies the records to the new full sites.

## Tests

`UnwrittenGroupTest`, `UnwrittenGroupScenarioTest`.
