# blocked_log_reader_stops_nodes

**Symptom.** With standard error on a full pipe, every node hung at its next log line. One log collector could stop all sites.

**Cause.** The event loop wrote through a synchronous `ConsoleHandler`.

**Fix.** `AsyncLogHandler` queues 1 MiB for a writer thread, drops the rest, and logs the count later. A halt or stop waits at most 1 s for it.
The JVM's own warnings use `-Xlog:async`. The separate asynchronous path for slow requests is deleted.

**Test.** `AsyncLogHandlerTest`. On real processes with full pipes, both remaining sites commit after the third is killed.
