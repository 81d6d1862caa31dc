# procedure_output_blocks_call

**Found by** the model that fixed [the node's own log](blocked_log_reader_stops_nodes.md).

**How it showed.** With standard error or output on a full pipe, a procedure that printed blocked in `write`, where no interrupt reaches it.

**Fix.** A node replaces `System.err` and `System.out` with streams that queue for a writer thread, and drop and count what exceeds 1 MiB. Standard error shares the log's queue, so their order holds.

**Rejected.** Rewriting `System.out` in the jar's classes misses `printStackTrace`.

**Cost.** Standard output that is still queued when the node exits is lost.

**Test.** `AsyncLogHandlerTest.printReturnsWhileTheOutputIsBlocked`.
