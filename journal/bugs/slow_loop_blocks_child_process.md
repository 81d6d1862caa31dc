# slow_loop_blocks_child_process, deleted_socket_stops_child_calls

**Found by** an independent model testing procedures in child processes.

**How it showed.** After one call with long `int` loops, or after a cleanup of the temporary directory, no call of the node's child process ended. `status` showed no problem.

**Cause.** With the serial collector, compiled counted loops have no safepoint, so the child's timer waited for the loop that it was to end. And the node took any living child for a usable one.

**Fix.** `JvmOptions.SERIAL_COLLECTOR` turns those safepoints on, for children and for nodes with small heaps. The supervisor probes each child every 30 s through a new connection. The child's timer thread
answers, so the probe covers both. A child that is silent for 15 s is replaced. So is one whose socket file is gone, as soon as a call or a probe notices.

**Rejected.**
- Replacing a child after any failed connection. A node without a free descriptor would end a healthy child, and could not start another.
- A socket in the data directory. Its path may be too long, and a child can hang for other reasons.

**Cost.** A safepoint poll in every 1,000 iterations with the serial collector, as G1 already has. It was not measured.

**Tests.** `ChildProcessTest.hasSafepointsInCountedLoops`, `stopsOnlyAProcessThatDoesNotAnswer` and `replacesAProcessWhoseSocketFileIsDeleted`.
