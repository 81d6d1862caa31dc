# resend_at_limit_reported_refused

**Found by** an independent model testing requests at their limits.

**Symptom.** A write of exactly 1,000,000 fields, or 22 MiB, committed. Its resend was two bytes and one field larger, and got the final
`LIMIT_EXCEEDED`, which tells the caller that the write never took effect.

**Cause.** Both limits measured the whole request, with the fields that differ between copies, before the id was looked up.

**Fix.** Neither counts those fields. `RequestValidator` clears them before it measures a request that is over the limit, so an ordinary request
is not copied. `RequestDecoder` does not count the scalar fields of the request and the commit. The exemption has bounds of its own, 64 KiB and 32
fields, because `redirecting_site` is a string and a field can be repeated on the wire; a real client is far below both.

A fixed margin on the whole request would not do: it only moves the size at which the copies disagree.

**Cost.** None. The limits are a few bytes higher than before.

**Tests.** `RequestDecoderTest.fieldLimitGivesEveryCopyOfACommitTheSameAnswer` and `sizeLimitGivesEveryCopyOfACommitTheSameAnswer` step
across each limit, and compare the first copy's answer with the resend's.
