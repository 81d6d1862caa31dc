# procedure_writes_exhaust_heap

**Found by** an independent model testing procedures, and at the same time by the model that listed [the bounds of a node's memory](../memory-bounds.md).

**Symptom.** 64 calls of a few bytes, each to a procedure that puts 16 values of 1 MB, ended the leader with `OutOfMemoryError` within seconds, at `--node-memory 768`.
One message for 150 receivers with such a handler ended a majority, again after each restart. No fault is needed.

**Cause.** A write was admitted by the size of its request and of its reads. What a procedure writes is known only afterwards, and nothing checked it:
- Each job encoded up to 16 MiB with no permit. A procedure that reuses one value allocates almost nothing, so the limit on allocations did not stop it.
- The reply of a child process was decoded whatever its size.
- The limit on a leader's tails was checked only before a job started. Every job that had started by then added its entry.

**Fix.**
- Writes above 256 KiB need the permit for large jobs, as reads do, before they are encoded. Without one the call starts again when it has one.
- A child process announces a large result first. The node closes the connection if it gets no permit.
- The tails are checked again when a job ends. If they are full, its results are discarded and its calls wait. A job that held the permit from its start is exempt, so it cannot starve.

**Wrong guesses.** The first pass limited the fields of a child's reply, and took the lead for closed. The permit alone looked sufficient too, but jobs that end one after another each
find it free, and calls that write 200 KB need none. A simulated leader then proposes without limit, although 4,000 such calls did not end a real one with fast links.

**Other places.** A conditional write's templates cannot produce much more than they carry. A dead letter's replay and a backup's before-images write what they have read, and the check at the job's end covers them too.

**Result.** The 64 calls commit with at most 146 MiB live. The message reaches all 150 receivers in 65 s, with 221 MiB live of 345. That leaves [little room](budgets_exceed_small_heap.md).

**Cost.** A procedure that writes over 256 KiB or about 1,200 rows may run twice, and as few run at once as other large writes. Under overload, any write may be evaluated twice.

**Tests.** `WriteMemoryScenarioTest.concurrentProceduresProposeNoMoreThanTheBudgetForTails` and `procedureThatWritesMuchWaitsForAPermitForLargeWrites`;
`SupervisedProcedureTest.receivesNoLargeResultOfAChildProcessWithoutAReservation`.
