# FatalProcedureTest failed on a busy machine

**Found by** a CI run beside other work: node a1 was alive where the test expected it dead.

**Cause.** The test was wrong. It assumed that the first delivery of a message runs in the node. A node that has found a peer unresponsive, as on a busy machine,
runs it in a child process, and so does one that gets a redelivery. Both are documented, and the better outcome. The test also assumed that a1 leads the receiver.

**Change.** Accepting "at most one node died" would have been weaker, since the test could then pass without any crash. The message is now harmless until it
runs in a node, records that node's process id, and from then on ends every process that runs it. The test sends it until that has happened, and requires what
it did before: one dead letter, the next message applied, two more calls refused, that node dead, and both others alive.
