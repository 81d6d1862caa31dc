# rolling_upgrade_deletes_embedded_value

Also `range_delete_removes_retained_value`. Both were found in the first version of the fix of [upgrade_deletes_moved_embedded_value](upgrade_deletes_moved_embedded_value.md), which no release has.

**Found by** an independent model that read that fix, and tried it in a cluster of two releases.

**How they showed.** A new leader began a group's first count, and was killed or rolled back. A leader of 0.6.0 finished it, and deleted all ten attachments, which each release alone keeps.
Separately, a range delete to the end of a group removed the chunks that 0.6.0 had retained.

**Cause.** The fix had removed the search from the count, since its own sweep retains everything. It changed no format, and that was taken for compatibility. But it changed what the stored cursor means:
for 0.6.0, the rows behind it have been searched. And it kept groups with retained values out of `VALUES_ABSENT` only in later counts.

**Fix.** The count searches again, exactly as in 0.6.0, and the new sweep retains the rest. In `VALUES_ABSENT`, a range delete that starts inside the group and covers the reserved keys first looks for a retention row.

**Rejected.** Pausing first counts until cluster version 3: `erase-deleted` waits for them. Splitting every range delete at the reserved keys: watches of ordinary groups would see two ranges for one.

**Cost.** One read for each such range delete.

**Tests.** `StreamedValuesTest.retainsAnEmbeddedValueBeforeTheSweep` and `openRangeDeleteKeepsAValueThatTheFirstCountOfFormat7HasRetained`.
