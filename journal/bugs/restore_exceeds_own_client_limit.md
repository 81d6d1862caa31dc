# restore_exceeds_own_client_limit

**Found by** an independent model testing backups.

**Symptom.** With no fault, `backup restore FILE --all` of 300 groups of 2.1 MB failed within seconds with "The client is at its in-flight
limit", and left deliveries stopped. The command had a heap of 31 GiB, the JVM's default on that host. With 2 GiB it succeeded.

**Cause.** `TaskExecutor` bounded its groups by count (256) and by an eighth of the heap. Each sends a chunk of 1 to 2 MiB, or up to 18 MiB
with a large message, through a client that fails a request above 256 MiB in flight. Nodes restore from a repository with the same executor.

**Fix.** `GroupClient.executeCommit` waits until the executor's commits in flight, with the new one, have at most 64 MiB. The timeout starts
after that wait. The completion of a commit releases its permits, because the commit of a cancelled task stays in flight.

**Rejected.** A cap on the heap budget uses an estimate that omits large messages. A client without a limit would start the timeouts of
512 MiB of commits at once.

**Cost.** One process restores at most 64 MiB per commit latency: by calculation 670 MB/s at 100 ms, where a node's default limit is 100 MB/s.

**Other callers.** The executor's other requests are reads and empty commits, at most 256 at a time. `BackupRestorer` sends only such
requests itself, and `ValueStreamer` has at most four chunks in flight.

**Test.** `GroupClientTest.commitsWaitBelowTheInFlightLimitOfTheClient`. On real processes, the 300 groups are restored from a file and from a repository.
