# printed_line_breaks_child_start

**Found by** an independent model testing procedures.

**Symptom.** A procedure printed a line in its constructor. Every first call in a new child got `OVERLOADED`, so a message that exhausts its heap never
became a dead letter, and blocked its queue.

**Cause.** The node took the first byte of the child's output as the signal that its socket was bound.

**Fix.** The signal is a line that ends with a marker. Replacing `System.out` in the child, as the report suggests, would miss native code and the JVM itself, and would lose the
output that explains a failed start. A child that prints and then exits is now a failed start, and no longer the fault of a call.

**Cost.** None.

**Test.** `ChildProcessTest.startsAlthoughAProcedurePrintsWhileItLoads`.
