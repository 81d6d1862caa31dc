# partial_permits_bypass_tail_budget

A regression of [slow_procedure_writes_are_serialized](slow_procedure_writes_are_serialized.md).

**Found by** a model that read that fix, and shown by another on real processes.

**Symptom.** 31 concurrent procedure calls with an argument of 300 KB ended in turn, and wrote 1 to 16 MB each, above links of 10 MB/s. At `--node-memory 768` the leader had up to 299 MiB live in a heap of
345 MiB, with a budget of 40 MiB for its tails. No node exited in seven runs, of several shapes.

**Cause.** A job that starts with a permit is [exempt](procedure_writes_exhaust_heap.md) from the check of the tails at its end, because few such jobs run at once. Divisible permits made that false:
32 jobs could start with two units each, and each could then take the units that the earlier ones had released. One permit of 16 MiB so admitted up to 264 MiB of entries.

**Fix.** A job is exempt only if it took no unit after its start. Another job that finds the tails full is discarded. If its entry was large, it runs again with all the units that it had at its end.
It is then exempt unless it needs still more, so it cannot starve.

**Options.** An exemption for whole permits alone would discard a procedure with a constant size at each run while the tails stay near their limit. A whole permit for the second run would make blocking procedures serial again.

**The same mistake.** A discarded job without a permit reserved only its entry's encoded size for the next run, a fraction of what small rows take. It then outgrew that reservation, and was exempt. It now reserves its units.
The other queues' permits are not divisible.

**Result.** The same load has 130 and 135 MiB live in two runs, as with small arguments (128 MiB). The script's verdict is the live heap, not an exit.

**Cost.** While a leader's tails are full, a large procedure may run once more, and again each time that it needs more units than before.

**Test.** `WriteMemoryScenarioTest.proceduresThatOutgrowTheirPermitsProposeNoMoreThanTheBudgetForTails`.
