# large_forwarded_read_never_completes

**Found by** an independent model reading the forwarding code. Another, testing the clients, showed it with a read-only transaction.

**Symptom.** With links of 2 MB/s, a read of 15 MB at a witness site failed with `UNAVAILABLE` after 3.5 s, although its timeout was 60 s. Each repeat did the same.
The Java client then reads from another site, but a gRPC client and a read-only transaction cannot.

**Cause.** A forward's timeout allowed for the size of the call, and not of the response. The node forwarded the read again while the first response was on the link,
and the serving node refused the second because that link was full.

**Fix.** A response that takes the bulk lane is preceded by a notice on the live lane, with the bytes that the link must carry first. The forwarding node extends
its timeout by that size at 1 MB/s, the rate that it assumes for calls, and never beyond the call's own deadline. This covers watches and large results too.

**Options.** Allowing for the largest possible response needs no message, but a read of 16 small rows would then wait 19 s after a lost frame.

**Other places.** Pinned pages of downloads and mail lists use the same forward, and the notice counts the responses that are queued before them. A read that is not repeated creates no second pin.

**Later fixes.** The first one missed [a call that is forwarded twice](twice_forwarded_large_read_never_completes.md), and links below 1 MB/s. When an announced response is almost overdue, the node now
sends a probe and waits for another 0.5 s, up to the request's timeout. The probe's answer takes the bulk lane behind the response, so it arrives first only if that is lost, and the wait then ends.
Waiting for the client's deadline without a probe would have turned each lost frame into a failed request. It needs cluster version 3.

**Limits.** A forwarded call still gets its time at 1 MB/s.

**Cost.** One small message for each response of 256 KiB or more. An earlier build takes the notice for the answer to an unknown probe, and ignores it.

**Test.** `ForwardingScenarioTest.forwardedReadWaitsForALargeResponseOnASlowLink`, `forwardedReadWaitsForALargeResponseBelowTheAssumedRate` and `forwardedReadIsRepeatedIfItsAnnouncedResponseIsLost`.
