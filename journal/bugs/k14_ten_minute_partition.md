# k14_ten_minute_partition

**Verdict: not reproduced** at this scale, which is far below the peak load of the report.
Five sites, 300,000 groups, `bench outage --cycle-writes` at 2,500 a second; site c was cut off for 600 s. There was no control run.
None of 1,942,845 requests failed (those that kept calling the cut site are counted apart). The longest stall was 2.5 s. c repaired 211,614 groups in 46 s.
Verification of 287,085 groups found no violation, nor did `verify history` in 55,399 operations that were recorded beside it.

The runs shared eight cores with other work, on a machine with a load of 29 to 120. Each figure is one run.
