# The manual of 0.6.0 contradicted itself

**Found by** a model that listed every promise of the manual. The rule was to keep the stronger statement and fix the product, unless no fix is possible. These cases needed a decision.

| Disagreement | Resolution |
|---|---|
| Commits survive any minority's failure, but one machine's snapshot loses some | [No fix is possible](k3_snapshot_with_disk_proof_loses_commit.md). The README's limits now say so |
| No current read is stale, but two wrong clocks or a fork allow one | [No fix is possible](k2_shared_stopped_clock_stale_read.md) while reads are local. The promise names its limits |
| A message is applied exactly once, but may become a dead letter | [Fixed for temporary causes](message_becomes_dead_letter_after_temporary_failure.md). A handler that refuses for good has no effect to apply |
| A procedure's failure affects only its call, but one can end its node | The promise names the failures that it covers. The rest is `procedure_ends_node` |
| Positions are commit timestamps, but can fall and repeat | Only after a loss of data, when no survivor knows the highest one. That is `positions_fall_and_repeat` |
| A fork's discarded side is saved and reported, but not always | The promise links to the limits of forks, each of which is a known issue |
| Full disks give refusals, but a catch-up filled them | [Fixed](erasure_fills_disk.md) |
| A failover stalls writes for 2 s, or for 3 to 6 s | The second figure was measured above the safe load. At it, the stall was 2.6 s |
| One machine keeps 300,000 requests a second in budget, or is overloaded by them | The first was untrue: at most 74% of the writes were in budget at that rate, and 92% in a run at 220,000 and 286,000 |
