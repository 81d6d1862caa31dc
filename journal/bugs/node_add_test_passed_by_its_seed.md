# node_add_test_passed_by_its_seed

**Found by** the full test run after the timer scheduler had gained one read, which changed the scripted cluster's random delays.

**How it showed.** `FullDiskScenarioTest.addsANodeWhileAMajorityIsFull` got `OUTCOME_UNKNOWN`, "The leader changed before position 1 committed". On 0.6.0 it does the same with one of five other seeds.

**Cause.** With the three full sites out of space, a witness leads the system group's first write. In the trace the entry commits, and the witness stops leading before it may answer.
The admin service reports that as `UNAVAILABLE`, and `kopra node add` repeats the change. The test called the node once, and demanded more than the product promises.

**Fix.** The test repeats the change once, and only after `OUTCOME_UNKNOWN`. `DISK_FULL`, the bug that it is for, still fails it, and the move must still finish. A second reader judged that slightly looser, and within the product's promise. Its seed, faults and timing are unchanged.

**Rejected.** Removing the read, which would only have restored the lucky delays. A resend inside `MapStore`, which would duplicate the command's.
