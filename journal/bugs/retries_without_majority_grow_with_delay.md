# retries_without_majority_grow_with_delay

**Found by** full test runs on a busy machine. `RedirectTest.repeatsFewRequestsWhileNoNodeHasAMajorityAndAllOnceOneHas` failed in all three, with up to 5,944 requests a second for 1,000 commits. It also fails with 0.6.0 there.

**Cause.** The client held its retries back for 20 ms after each `NO_MAJORITY`, and then sent all that were due until the next answer. So their number grew with the answer's delay.

**Fix.** While a node's latest responses were all `NO_MAJORITY`, each such retry starts another 20 ms. Any other response ends that at once, and new requests are never held back. The test is unchanged.

**Cost.** If one shard regains its majority while a client's other requests to that node still fail, its retries wait for their turn, or for a new request's success.
