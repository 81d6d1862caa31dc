# A large read that is forwarded twice fails on a slow link

**Open.** Found by an independent model testing the fixes.

**How it shows.** With links of 2 MB/s, a gRPC read of 15 MB at a non-voter of a witness site fails with `UNAVAILABLE` after 3.2 s, although its timeout is 60 s. At the site's voter, it succeeds after 8.6 s.

**Cause.** From reading the code: `Forwarder.forwardCall` gives the voter a deadline of 1.5 leases, which caps `extendDeadline`. The [notice of a large response](large_forwarded_read_never_completes.md) is not relayed to the first node.

**Suggested fix.** Pass the client's deadline with the forwarded call, and relay the notice.

**Test.** `ForwardingScenarioTest.twiceForwardedReadWaitsForALargeResponseOnASlowLink` is expected to fail.
