# forward_id_repeats_after_memory_snapshot

Also `history_id_repeats_after_memory_snapshot`, which has the same cause.

**Found by** the authors of [the fix for disk rollbacks](forward_id_reused_after_rollback.md), by reading. Neither was reproduced, since the tests cannot restore a process's memory.

**How it would show.** A late response matches another forwarded call, or two states of a group have one history id.

**Cause.** Both ids came from values in the process's memory: a counter, the run id and the ballot.

**Fix.** Both also depend on the monotonic time of the request in nanoseconds, which two executions from one snapshot share only by chance. That covers forwarded calls, the position queries of current reads, and each entry that a call appends.

**Rejected.** A random value, since the generator is in that memory too. A hash of the effects, since a procedure's response and reset token need the id first.

**Other places.** Copy requests and proposal batches keep ordered ids. Their replies carry positions, ballots and history ids, which are checked.

**Cost.** One clock read for each position query and each evaluation.

**Tests.** `RequestIdsTest` and `HistoryIdTest.idDependsOnTheTimeOfTheEvaluation`.
