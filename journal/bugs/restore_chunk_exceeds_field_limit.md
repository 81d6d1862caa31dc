# restore_chunk_exceeds_field_limit

**Found by** an independent model testing backups.

**Symptom.** A group had two dead letters, of 200,000 and 900,000 protobuf fields. Its backup passed `verify`, but `restore --all` failed with
`LIMIT_EXCEEDED` after it had stopped deliveries. One message close to the limit of 1,000,000 fields was enough.

**Cause.** `RequestDecoder` applied the limit of one commit to a `RestoreChunk`, which has the messages of several commits and its own fields.
`verify` runs only `RequestValidator`, which does not count fields.

**Fix.** For an admin or a node, the contents of `RestoreChunk.messages` are exempt from the limit. Only those callers may restore queues.
The fields still count in the heap estimate that admission uses. The rest of a chunk that `RequestValidator` accepts has about 620,000
fields at most, so the field limit refuses no chunk that `verify` accepts. Backups and chunk indexes are unchanged, so existing backups
restore, and an interrupted run resumes. A node of an earlier release still refuses such a chunk from its clients.

**Rejected.** Smaller chunks do not help an existing backup or a single message. Twice the limit would not cover the messages of procedures
in 0.1.0 and 0.2.0, which had no field limit.

**Cost.** Only the wire limit of 24 MiB bounds the decoded size of an admin's chunk. A chunk of messages within today's limits has at most
about 1.6 million fields, or 77 MB by the estimate.

**Tests.** `BackupRestoreTest.restoresDeadLettersWhoseFieldsTogetherExceedTheLimitOfARequest`, and in `RequestDecoderTest`,
`acceptsAValidRestoreChunkAboveTheFieldLimitOnlyFromAPrivilegedCaller` and `limitsTheFieldsOfAPrivilegedActionThatReplacesARestoreChunk`.
On real processes, such dead letters are restored from a file and from a repository.
