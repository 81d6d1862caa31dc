# forced_start_drops_demoted_site_rows

**Found by** reading, and shown on real processes by an independent model testing forced starts.

**How it showed.** The lost entries had made the forced node's site a witness. The node dropped the last rows, and the groups came back empty with no copy.

**Cause.** `CopyPage.holdsLastRows` applied only in a recovery.

**Fix.** It applies in a resync too. The node keeps rows that no source exceeds and no full site equals. After the map has committed the forced start, it installs them and promotes its site, as in a recovery.
Forced nodes decide independently, so each site uses a position of its own for that state. Two placements then never share a history id, and the longer log replaces the other.

**Rejected.** Waiting until a full site has pulled the rows. A full site that is running does not decide, so the wait might never end.

**Cost.** The group has one more full replica until its leader demotes that site again.

**Test.** `UncommittedForcedStartScenarioTest.forcedNodeOfADemotedSiteKeepsTheLastRows`.
