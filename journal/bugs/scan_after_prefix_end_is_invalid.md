# scan_after_prefix_end_is_invalid

**Found by** an independent model, as a lead, and then reproduced on a one-site cluster.

**Symptom.** `kopra scan GROUP --prefix a --after b` failed with `INVALID_REQUEST` instead of returning no rows.

**Cause.** The command used the successor of `--after` as the range's start, even if that was above the end of the prefix's range.

**Fix.** It scans an empty range in that case, so the result still has the group's position.

**Test.** `SingleSiteTest.scansRangesAndBinaryRows`.
