# jdk_update_stops_procedures_in_outage

**Symptom.** After a package update had moved the JDK, the next site failure refused every procedure of a jar.

**Cause.** With no failure left to tolerate, calls run in a child process. That was started on demand, from the deleted `java.home`.

| Option | Result |
|---|---|
| Run the calls in the node if no child can start | Rejected: one fatal call could then stop a majority |
| Start the child from the new `JAVA_HOME` | Not built: the JVM spawns through its own `lib/jspawnhelper`, which is gone too |
| Keep one child running, and report changed files | Chosen. It costs one idle JVM on a node with jars |

**The first attempt made it worse.** With only the resident child, the reproduction halted a node with `UnsatisfiedLinkError: no extnet`, at its first close of a socket to the child. The JDK opens native libraries
and some data files at their first use. `Installation.preloadJdkFiles` now loads those for sockets, compression, management, foreign calls, time zones and ciphers, in both processes. All four calls then committed.

**What remains.** A child that exits after the update cannot be replaced until the node restarts. So the node checks its installation every 30 s, and reports a change in `kopra status` and `kopra_problems`.

**Tests.** `ProceduresTest.reportsAChangedInstallationAndAChildProcessThatCannotStart` and `NodeProcessTest.loadsTheJdksNativeLibrariesAtItsStart`. Only the reproduction covers the child's survival of an idle minute.
