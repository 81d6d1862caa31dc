# sigterm_during_start_exits_143

**Found by** an independent model testing the process's signals.

**How it showed.** SIGTERM while a node opened its storage ended it with status 143.

**Cause.** The shutdown hook was added after the start.

**Fix.** The hook comes first. Without a server it stops the other members and halts with 0, which storage tolerates like a crash. A failed start removes the hook, to keep its own status. A member that exits with 130 or 143 counts as stopped. A signal while the JVM boots or reads its configuration still gives 143, before any data is opened.

**Rejected.** Waiting for the start to finish: a long replay would delay the stop.

**Cost.** None.

**Test.** `NodeProcessTest.exitsWithStatus0OnSigtermDuringItsStart` and `exitsWithStatus0AfterAMemberHasStopped`.
