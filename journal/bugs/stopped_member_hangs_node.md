# stopped_member_hangs_node

**Found by** an independent model testing nodes with several members.

**How it showed.** After SIGTERM to a further member on four processors, the first member closed its ports and never exited.

**Cause.** `Process.onExit` runs on the common pool. Its only thread called `System.exit`, and the shutdown hook waited for another `onExit`.

**Fix.** Each member has a thread that calls `Process.waitFor`, and so does the hook. Procedures that block the pool no longer matter either.

**Rejected.** A larger pool, which only moves the limit.

**Cost.** One thread for each further member.

**Test.** `NodeProcessTest.exitsWithStatus0AfterAMemberHasStopped` blocks the pool.
