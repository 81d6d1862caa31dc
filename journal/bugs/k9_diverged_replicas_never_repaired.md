# Two full replicas kept different histories for good

**Found by** the scrubber's documented limit. An independent model testing known bugs showed that `force-start` causes it.

**How it showed.** a and c committed `first`. c was forced to start on an older disk, and committed `second` with b at the same position. a returned. From then on current reads returned one row or the other,
depending on which site was up, and after a restart `status` named no problem.

**Causes.** Nothing recorded whom a forced start had skipped, so a rejoined with the abandoned history. Two checksums have no majority, so the scrubber repaired nothing. Its findings were in memory only.

## A forced start gives up one side

A forced node with no proof serves only the system group until a map has removed one side (`JumpRequester`, `MapPlanner.chooseAbandonedMembers`). If the skipped members stay silent for a lease duration,
they are replaced as in `recover`, or at first [only in its shards](forced_node_never_serves.md); each sets its data aside when it returns, and is rebuilt. If one answers the controller, the forced node is replaced instead, and nothing is lost. The map decides, so both sides cannot give up at once.
That is also why the forced node ignores a skipped member's report of a loss. It starts its disk proof only afterwards, so a restart in between needs the command again.

| Option | Why not |
|---|---|
| A skipped member is rebuilt only if it has seen past the forced disk (the report's suggestion) | Its record of a peer is saved a tick after the commit that it counted. With five sites, a skipped follower can hold the commit without having seen the forced node's vote |
| The forced node decides when it meets a skipped member | That member may reach a third voter first, and form a majority with it |
| A hash chain in each header | Finds a fork at the next write, but does not prevent it, and changes every entry |

A forced node with no proof now needs a majority that includes itself. Before, it could run alone and later vote with a peer from which it had fetched nothing.

**Cost.** A forced start takes about two seconds longer, and each skipped node is rebuilt, even if the forced disk was current.

## The scrubber ends every other fork

A [snapshot](k3_snapshot_with_disk_proof_loses_commit.md) can still fork a group, and 0.2.0 may have left forks on disk.

- If all full replicas answer and no checksum has a majority, the leader's rows are kept, since current reads return those. The other replica's own commits are lost.
- Findings are stored, and no rows are discarded before that is durable. An unrepaired one is a problem in `status` until an equal comparison.
- After each rebuild of a lost voter, its peers compare all groups, at the pace of the rebuild. No message says that a fork is possible: each that I considered could be lost with the rebuilt node's memory. That costs one more read of the rows for each rebuild.

The tests showed two things. After a fork both sites may lead, and each rejected the other's rows, which would have discarded both copies; the lower site now wins. And if the shorter log has the higher ballot, nothing
brought the replicas to one position, so they were never compared; the replica that is behind now fetches from the asker.

**Not covered.** The kept rows may be a mixture: one history's entries applied over the other's rows. If one replica is so far behind that it copies the rows anyway, the group is not named; `set-aside/REASON` on the rebuilt node is
then the only report. Until the comparison, reads can differ between sites.

**Tests.** `ForkScenarioTest`, and `MapPlannerTest.forcedStartGivesUpOneSideIfTheOtherIsARunningMajority`.
Eight rules of the forced start and the scrubber were switched off in turn. `forcedMemberIsRebuiltIfTheSkippedOneReturnsBeforeItIsGivenUp` passed without its rule, because it never checked that the forced node was rebuilt; it does now. The other seven each failed a test.
