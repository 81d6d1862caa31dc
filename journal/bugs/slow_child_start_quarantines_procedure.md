# slow_child_start_quarantines_procedure

**Found by** an independent model testing procedures, first on a saturated machine.

**Symptom.** With a jar that takes 8 s to load, a healthy procedure was quarantined for an hour because "a cancelled call did not end".

**Cause.** A call waited for the child in a read of a pipe, or for a monitor behind such a read. Neither can be interrupted.

**Fix.** A thread of its own reads the output, and calls wait for it interruptibly, outside the monitor.

That opened a new gap. A call is declared fatal only if it ends a process that it started, and with a slow start it is now always cancelled first. So the process
outlives the cancelled call, and the rule is "a process that has run no other call" (`ChildProcess.claimFirstCall`). A process that has been idle for half a minute
does not count, since it may exit by itself.

**Cost.** None.

**Test.** `ChildProcessTest.callThatWaitsForTheStartEndsAtItsInterrupt`.
