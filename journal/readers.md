# Adaptive readers, or every full replica

Megastore makes every full replica a reader. That was built as a small change to `PlacementPolicy.chooseReaderSites` and
compared with the adaptive rule: `mail` at 2,000 a second on 5,000 groups for 10 s, then site c cut off for 6 s. Three
alternating runs, on a machine whose load average was 58 to 98. Commit ebdec50 has the variant, written again from
this description; that commit was not measured.

| | Adaptive | Every full replica |
|---|---|---|
| Read away from the home, p50 ms | 53, 53, 63 | 17, 48, 50 |
| The same, p99 ms | 97, 98, 96 | 96, 98, 96 |
| Write p99 ms | 163, 164, 162 | 165, 163, 162 |
| Stall of the cut site's groups, s | 3.4, 2.1, 2.1 | 2.1, 2.1, 2.1 |
| Stall of the other groups, s | 0.33, 0.40, 0.37 | 2.15, 2.03, 2.17 |
| In budget during that run | 88.6, 86.1, 92.4% | 93.2, 93.3, 93.2% |

Writes cost the same, since the readers are the nearest majority anyway. With every full replica a reader, a site's failure
stalls every group that it holds rows for, not just those that it leads. What it buys is local reads for half of the 5% of reads
that come from another site, and a successor that is already a reader, which is why more of the outage run was in budget.
Adaptive stays: the stall reaches far fewer groups, and a site that reads a group often becomes a reader by itself.
