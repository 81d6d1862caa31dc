# committed_map_stays_unpublished

**Found by** simulator seeds 82003977 and 5500100. It was not reproduced on real processes.

**How it showed.** A membership command reported an unknown outcome, committed, and took effect only with the next change of the map.

**Cause.** Only the proposer published a map. It read the map again after an error only if it was the controller.

**Fix.** Each voter of the system group reads the map one lease after that group's last commit, and publishes it if it is new.

**Rejected.** A read by the proposer after its error. In seed 5500100 the entry committed four leases after that error.

**Cost.** One read by each of those voters after a series of changes.

**Test.** `MapPublicationScenarioTest`.
