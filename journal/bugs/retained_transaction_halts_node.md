# retained_transaction_halts_node, parallel_reads_halt_node

**Found by** an independent model testing procedures.

**How it showed.** A procedure that kept an earlier call's `Transaction`, or read in a parallel stream, halted its node with `InvariantViolationError`.

**Cause.** Nothing tied the transaction to its call. A late read reached a closed snapshot. Parallel reads decoded the group's `RowOverlay` at once. The node took both for failures of its store.

**Fix.** `Procedures.executeProcedure`, which the node and the child both use, passes an `OwnedTransaction`. Each method throws `IllegalStateException` on another thread or after the
call. The call that made the mistake fails even if it catches that, so a lost write is never reported as a success. A call whose transaction another call has used does not fail.

**Other places.**
- In a child, a retained transaction read through a connection that served another call, and two threads could take each other's responses. The test shows the first on the old code: the
  read is served by the later call. Only the call's thread reaches the connection now.
- Parallel reads could corrupt the overlay, which outlives the call. Only the job's thread reaches it now. The pipeline already drops the overlay of an abandoned job.
- The new exception in a task of the common fork-join pool would have halted the node, as any exception there did. It is now logged.

**Rejected.** A lock around each method. It would keep working a procedure that hands its transaction to another thread and waits. But an interrupt of that thread can close a file of the
store, the node cannot stop that thread or count its memory, and a transaction in an instance field would silently write into another call.

**Cost.** Such a procedure now fails. Each use of the transaction has one more volatile read.

**Tests.** `CallIsolationTest.refusesTheTransactionOfAFinishedCall`, `failsOnlyTheCallThatUsesTheTransactionOfARunningCall` and `refusesAReadOnAnotherThread`, each in the node and in a
child; `attributesAFailureInTheCommonPoolToAProcedure`.
