# forced_start_drops_demoted_site_rows

**Found by** reading, and shown on real processes by an independent model testing forced starts.

**How it showed.** The lost entries had made the forced node's site a witness. The node dropped the last rows, and the groups came back empty with no copy.

**Cause.** `CopyPage.holdsLastRows` applied only in a recovery.

**Fix.** It applies in a resync too. The node keeps rows that no source exceeds and no full site equals. After the map has committed the forced start, a full site that starts too pulls them. If none does within ten lease durations, the node installs them and promotes its site, as in a recovery.
Forced nodes decide independently, so each site uses a position of its own for that state. Two placements then never share a history id, and the longer log replaces the other.

**Rejected.** Always waiting for a full site: one that is running does not decide. Never waiting was built first: both nodes then installed the rows at once, at two positions.

**Cost.** The group has one more full replica until its leader demotes that site again.

**Test.** `UncommittedForcedStartScenarioTest.forcedNodeOfADemotedSiteKeepsTheLastRows`.
