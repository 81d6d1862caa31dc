# jdk_update_stops_procedures_in_outage

**Symptom.** After a package update had moved the JDK, the next site failure refused every procedure of a jar.

**Cause.** With no failure left to tolerate, calls run in a child process. That was started on demand, from the deleted `java.home`.

| Option | Result |
|---|---|
| Run the calls in the node if no child can start | Rejected: one fatal call could then stop a majority |
| Start the child from the new `JAVA_HOME` | Built later, see below: the JVM spawns through its own `lib/jspawnhelper`, which is gone too |
| Keep one child running, and report changed files | Chosen. It costs one idle JVM on a node with jars |

**The first attempt made it worse.** With only the resident child, the reproduction halted a node with `UnsatisfiedLinkError: no extnet`, at its first close of a socket to the child. The JDK opens native libraries
and some data files at their first use. `Installation.preloadJdkFiles` now loads those for sockets, compression, management, foreign calls, time zones and ciphers, in both processes. All four calls then committed.

**A child that exits after the update** is replaced too. If `ProcessBuilder` fails, `SpawnedProcess` calls the C library's `posix_spawnp`, with the `java` at the old path, in `JAVA_HOME` or on the `PATH`. That needs glibc 2.34.
On three real sites whose children were killed after the update, all four calls in an outage were refused before this, and all commit now.

The launch mechanism `FORK` needs no helper either. It was rejected by reasoning: `fork` copies the page tables of the whole heap, and is unsafe beside the store's direct I/O.

The new JDK may be unsuitable, or the release's jars may be gone. So the node still checks its installation every 30 s, and reports a change in `kopra status` and `kopra_problems`.

**Tests.** `InstallationTest`, `ProceduresTest.reportsAChangedInstallationAndAChildProcessThatCannotStart` and `NodeProcessTest.loadsTheJdksNativeLibrariesAtItsStart`. Only the reproduction covers the child's survival of an idle minute.
