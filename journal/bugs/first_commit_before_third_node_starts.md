# One failure just after `init` stopped a cluster that had acknowledged a write

**Found by** the build: `NodeServerTest.replicatesACommitBetweenThreeSitesOverTls` failed in two of three runs on a clean clone.

**How it showed.** a and b acknowledged a commit while c was `STARTING`. a stopped, and c waited for it forever.

**Cause.** A node that gets the first map cannot tell a new cluster from a wiped disk that gets that map again, so it follows the rule for a
reboot: it needs an answer and a resync summary from every peer. Its peers needed less of it. An empty node's answer exempts it, and a peer that
has c's summary does not know whether c has its own.

**Fix.** A report says whether its sender has never run, and whether it still lacks the asker's answer. If all peers say "never run" to this
process's query, no earlier holder of its member id can have voted with any of them, so the resync needs nobody. And a member that has never run
does not start while a peer is empty or lacks its answer. So when the first node votes, every peer already holds all that it needs from that node.
A peer that has not started after five lease durations counts as failed, as it already did for admission.

| Option | Why not |
|---|---|
| `kopra init` puts each empty process's token in the first map | Covers only that command. Any other caller of `Initialize`, such as the failing test, keeps the gap |
| Trust the first map | A wiped node that gets it again would vote without its lost votes |
| Count a peer that has never seen this member | With three sites, the earlier holder may have voted with the other peer alone |
| Refuse clients until all peers have verified their disks | Leaves a longer window in which one failure stops the start, and needs a new message between running nodes |

**Cost.** The first start takes one more round of queries, and skips the resync's round trips. If `init` reaches only a majority, that majority
starts 9 s later than before. A node that fails before it has answered still holds up a new cluster; nothing is acknowledged by then.

**Other places.** An admitted empty node is known to be new by its token. After a power loss of all sites, two nodes can also run before the third has
finished its resync. That node may really have lost votes, so it must wait for both (docs/membership.md, Restarts).

**Tests.** `FirstStartScenarioTest`: the third node is initialized late, or gets its summary late; both fail without the fix. Two more show that a node that
is never initialized stops nothing, and that two wiped nodes with the first map still wait for the third.
