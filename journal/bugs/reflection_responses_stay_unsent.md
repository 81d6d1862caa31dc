# reflection_responses_stay_unsent

**Found by** the model that fixed [stalled_readers_block_large_reads](stalled_readers_block_large_reads.md), by reading.

**Symptom.** Health and reflection responses that a client has read count against the budget for unread responses until their stream ends.

**Cause.** `AuxiliaryCalls` released the bytes only when the stream closed.

**Fix.** It also releases them whenever gRPC holds none of the call's responses.

**Cost.** One context lookup for each gRPC call.

**Test.** `KopraServiceTest.releasesTheBytesOfSentResponsesWhileHealthAndReflectionStreamsAreOpen` fails without the fix. Not run on separate processes.
