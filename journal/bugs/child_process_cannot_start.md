# child_process_cannot_start

**Found by** an independent model testing procedures, by accident: its cluster's directory had a long path.

**Symptom.** With a long temporary directory, or a JMX port on the node, no child process started. Messages with two receivers were never applied, one failed
site of three stopped all procedures, and the reason appeared nowhere.

**Cause.** A Unix socket's path has at most 107 bytes. The child inherited every `-D` option, and so bound the node's JMX port. Its standard error was discarded.

**Fix.** The socket is in `/tmp` if the temporary directory's path is over 60 bytes. The child inherits neither `-Dcom.sun.management.*` nor the environment
variables with JVM options, whose other properties it already gets from the node's arguments. A child that exits while it starts has its last 20 lines logged and returned in
the error. A node with jars starts one child at its own start, so that the log names the cause before an outage needs the child.

A relative socket path with the child's working directory was rejected: a procedure that opens a relative file would then see another one than in the node.
Always using `/tmp` would break a container whose root is read-only.

**Cost.** One more JVM for the first minute of a node with jars. The failure is in the log, and not in `kopra status`.

**Tests.** `ChildProcessTest.bindsItsSocketWhateverTheLengthOfTheTemporaryDirectory`, `doesNotInheritTheJmxPort` and `reportsWhyItCannotStart`.
