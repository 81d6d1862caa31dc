# `node replace` accepted an address that was not the new node's own

**Found by** an independent model testing the operator's tools.

**How it showed.** With another spelling of the address, the change was committed, `--wait` never returned, and the corrected command was refused.

**Cause.** A node finds itself in the map by comparing strings. The command asked the node only for its name.

**Fix.** A node's status has its configured address. `node add`, `node replace` and `init` refuse any other, name the right one, and change nothing. `init` had created a cluster whose node refused its own directory at the next start (by reading).

**Cost.** None. A map that already holds a wrong address is not repaired.

**Test.** `NodeAddressTest`.
