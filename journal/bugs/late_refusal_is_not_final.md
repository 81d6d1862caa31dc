# late_refusal_is_not_final

**Found by** an independent model that checked histories of gRPC clients.

**How it showed.** A client resent a commit, and then got the first copy's `CONDITION_FAILED`. The pending resend committed after another client had made the condition true.

**Cause.** The refusal of a first copy with a generated id left no record. That is safe only for a client that ignores such a response once it has resent, as the Java client does. kopra.proto never asked for that.

**Fix.** A node marks the calls of gRPC connections, and their refusals get a record in a hidden entry. A retryable refusal takes a position, like that of a resend, because its token must be a visible history id.

The fix needs cluster version 3. At first it did not, and a tester showed that such a retryable refusal then created an absent group, which only version 3 can mark as unwritten (`grpc_refusal_creates_group_before_finalize`).

**Rejected.** Documenting the rule weakens the promise. Recording every refusal would cost the Java client a round trip that it does not need.

**Cost.** Over gRPC, a refusal takes a round trip to a majority instead of a local read. `STALE_POSITION` for an earlier position needs no record, and is as quick as before.

**Test.** `RefusalRecordTest`.
