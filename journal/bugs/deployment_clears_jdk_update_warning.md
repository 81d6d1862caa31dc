# deployment_clears_jdk_update_warning

**Found by** an independent model that tried the fix of [jdk_update_stops_procedures_in_outage](jdk_update_stops_procedures_in_outage.md).

**How it showed.** After the JDK had been replaced, a deployment ended the warning in `status`, although the nodes still ran on the deleted JDK.

**Cause.** Each version of the procedures took the files' present modification times as its baseline.

**Fix.** The process reads them once, at its start.

**Cost.** None.

**Test.** `ProceduresTest.reportsAnInstallationThatHasChangedBeforeTheDeployment`, in which a JVM changes a jar of its own class path. The tester's script showed the fix on three nodes.
