# A large read that is forwarded twice fails on a slow link

**Found by** an independent model testing the fixes.

**How it showed.** With links of 2 MB/s, a gRPC read of 15 MB at a non-voter of a witness site failed with `UNAVAILABLE` after 3.2 s, although its timeout was 60 s. At the site's voter, it succeeded after 8.6 s.

**Cause.** The first node gives the voter a deadline of 1.5 leases, which capped the extension that the [notice of a large response](large_forwarded_read_never_completes.md) asks for. The notice did not reach the first node either.

**Fix.** A node that has passed on another node's call extends that call's deadline by the transfer time, and relays the notice. The first node alone caps the wait by the client's deadline. This holds for any number of hops.

**Rejected.** The report suggested passing the client's deadline with the call. A voter would then keep a call for up to that long after the first node had given it up. The notice's size is a tighter bound, and needs no new field.

**Cost.** One small message for each such hop. No message changes.

**Test.** `ForwardingScenarioTest.twiceForwardedReadWaitsForALargeResponseOnASlowLink`.
