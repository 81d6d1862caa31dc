# refused_read_ends_child_process

**Found by** an independent model testing the fix of [stopped_call_fails_later_calls](stopped_call_fails_later_calls.md), which caused it. No release has it.

**How it showed.** 32 callers each read 1 MB inside `CopyOnWriteArrayList.forEach`. In 30 s, 202 to 420 calls committed and over 130 failed. 0.6.0 committed 20,196.

**Cause.** A refusal of memory for a read is routine under load. In a critical section it discards the class loader, or ends the child process. Nothing kept the next call from being refused
at the same read, so each new child exited too.

**Fix.** After such a refusal, each call of that procedure takes a permit before any of its code runs (`ReadReservation`), where a refusal is harmless. The permit covers 1 MiB, then 4 MiB,
then is a whole one, with which no read is refused. So a procedure causes about three discards in 15 minutes at most. A child answers a failed read with whether it was in a critical section, so
other procedures reserve nothing.

**Rejected,** by reasoning.
- Waiting for the permit inside the read. A call that holds the permit may be waiting for the reader's lock.
- Granting such a read beyond the limit. 128 calls may each read 64 MiB.
- Counting fewer frames as critical sections. A real lock would still collapse.

**Cost.** The first refusal still discards the loader. Each increase that a child needs ends it once, and some of its calls get `OVERLOADED`. For 15 minutes the procedure's small calls
also wait for permits, and hold them while they block. At a whole permit, only as many of its calls run at once as the node has permits.

**Measured,** on an overloaded machine. With the fix, 9,878 large calls committed and none failed, beside a control with 9,448. An earlier run committed 4,750 and failed the script: 96 calls were shed
by the node's request queue. That cause was not isolated. In the later run, the collection before the reload paused the node for 0.6 s.

**Tests.** `ProcedureRunnerTest`, `ReadReservationTest`, and the two tests of `CallIsolationTest` whose names contain `MustWaitForMemory`.
