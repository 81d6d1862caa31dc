# `force-start` failed although the node served

**Found by** an independent model testing forced starts.

**How it showed.** The skipped peer returned at once, so the forced node was rebuilt. The command waited for its whole timeout, and failed with an empty reason.

**Cause.** It waited for the member id from before the command, which had left the map.

**Fix.** It finds the node by name in each new map, and says if the node has been rebuilt. That also covers a forced node whose disk a peer shows to be old.

**Cost.** None. **Test.** `ForceStartTest.returnsWhenAForcedNodeServesUnderANewMemberId`, which failed before the fix.
