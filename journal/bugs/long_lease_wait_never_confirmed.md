# A wait for a long lease was never confirmed

Found by an independent model testing leases. After `lease_duration_millis` went from 45,000 to 1,000 and the home failed, a position stayed undecided until another write arrived.

## Cause

A majority's clocks must measure the wait, from a sample taken after it began. `PeerClock` kept 512 samples, and a waiting leader probes so often that they
covered 5 leases. The measurement never got longer than that.

## Fix

A sample that leaves the window is kept if it is 250 ms after the last one kept, up to 512 more. That reaches back 128 s at any probe rate, twice the longest lease.
A countdown for each vote, as the report suggested, would have fixed only this caller, and added objects to the commit path.

Cost: a long wait ends up to 250 ms later, and each peer has up to 512 more samples. Tests: `PeerClockTest`, `LeaseSettingScenarioTest.commitsOnceTheLongGrantsHaveEnded`.
