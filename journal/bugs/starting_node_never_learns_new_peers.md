# A node whose peers had all been replaced stayed `starting`

**Found by** an independent model testing node replacements.

**How it showed.** While c1 was down, a1 and b1 were replaced and stopped. c1 then waited for them without end, although a2 and b2 reached it.

**Cause.** A starting node asked only the peers in its disk's map. A member attaches its map only to the first frame after a change, which c1 had missed. Running and empty nodes ask for the map if a frame has a higher version; a starting one did not.

**Fix.** It now asks too, at most once a tick. The query has no run id, so it announces no restart and its answer counts for no majority.

**Other places.** The controller probes drained and absent members, so the same rule reaches them. No member contacts a removed node. So while its peers do not answer, a starting node also asks the other members of its map in turn, one a tick.

**Not covered.** A removed node whose map has no running member keeps its data.

**Cost.** Up to ten small messages a second from a node that waits.

**Test.** `OutdatedMapScenarioTest`; both cases failed before the fix.
