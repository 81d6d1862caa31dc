# stream_notice_trims_forked_witness

**Found by** reading the fix of [forced_start_drops_witness_entry](forced_start_drops_witness_entry.md), and shown in a script. Real processes later showed it as [forced_start_trims_witness_before_generation](forced_start_trims_witness_before_generation.md).

**How it showed.** A witness retained the only copy of one side of a fork. A full site of the other side restarted and caught up. The witness then dropped its entries, with no saved copy.

**Cause.** The stable notice of a catch-up stream had only positions, and bypassed the comparison of histories that other notices need.

**Fix.** From cluster version 3, the notice has the history id at each position. A witness with retained entries trims only if its log has that id there.

**Wrong guess.** Ignoring the notices only for entries of an older generation is not enough: the fork of a memory snapshot, as in the test, is within one generation.

**Cost.** 8 bytes for each group in a notice. A witness whose log ends before the stable position, or is committed beyond it, waits for the leader's notice or its own query. Cluster version 2 keeps the bug.

**Test.** `LateDiscardScenarioTest.witnessKeepsItsSideOfAForkOnAStreamNotice`.
