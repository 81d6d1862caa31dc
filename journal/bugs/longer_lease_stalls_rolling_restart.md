# longer_lease_stalls_rolling_restart

**Found by** an independent model testing the operator's procedures.

**How it showed.** The first node that was restarted with a lease of 20 s never took its shards back.

**Cause.** It renewed its leases once in each of its own ticks of 2 s, and its peers' grants lasted 1.8 s. It tested for a majority's grants just before each renewal.

**Fix.** If a quarter of a grant is shorter than two of the holder's ticks, a timer renews it after that quarter. With equal settings no timer runs.

**Other places.** The gaps also stopped local reads, the end of shedding and `is_fully_replicated`. Lowering the lease had the same effect on the last node.

**Test.** `OutageProgressScenarioTest.homeWithATenTimesLongerLeaseTakesItsShardsBack`.
