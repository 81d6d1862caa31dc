# erasure_fails_resumed_job

Also `job_never_finishes_after_restore`.

**Found by** a model that listed the manual's caveats, and an independent model testing [an earlier fix](job_never_finishes_recreated_group.md).

**How it showed.** After `erase-deleted`, or after the restore of a group that had been deleted and written again, each repeat of a job failed with "its result has been erased".

**Cause.** A job needs to know whether a step returned `CALL_AGAIN`, or was undone by a deletion. It inferred the latter from positions, which a restore changes.

**Fix.** From cluster version 3, an erased record keeps which of the three cases it was. The record goes through backups, and the job asks for it with an export's head.

**Rejected.** A new component of `CommitOutcome.Committed`, which would break applications' record patterns.

**Not covered.** A result that was erased below version 3 still fails its group.

**Cost.** An erased result leaves one bit: whether it was `CALL_AGAIN`.

**Tests.** `JobTest.resumesAfterAnErasure` and `finishesARecreatedGroupAfterARestore`.
