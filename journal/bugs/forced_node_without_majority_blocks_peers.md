# forced_node_without_majority_blocks_peers

Fixed if the skipped members accept the forced node's disk, as after a reboot. Open if they have seen a vote that it has lost.

**Found by** the author of the forced starts, as a limit.

**How it showed.** A was forced to start without C. B failed before a map had given up C, and C returned. Two of three voters ran, and served nothing until B returned.

**Cause.** Only a map that gives up one side ended a forced start, and either choice needs B. A restart made A wait for B too.

**Fix.** The earlier argument said that B may hold commits that A lacks. But A has already fetched B's votes, in the resync of its forced start. It lacks only C's.
Once all skipped members answer its heartbeats, A records the silent members in its baseline, starts its sync watermark, and restarts. That watermark proves only that the disk still has their votes.
The next resync waits for everyone else. Without the watermark the record counts for nothing, so an old copy of that disk gains no exemption. A node that has postponed a group with lost rows does not withdraw.

**Still open.** If C has seen a lost vote, it takes no frame of A. Going on means overruling C's record, which only `force-start` does, and the operator gave it before C had reported the loss.

**A failed attempt** (commits e908fbac and fe416b80, not released). A stored a request to repeat the forced start, restarted, and overruled C. The expected failure then passed.
But the repeat must also give up B, which the operator never named. In a scripted run, A stopped with that request on its disk, and B and C served. A started during a later outage of B,
and the healthy B lost its member id and was rebuilt, with no command. That run lost no commit.

**Cost.** A restart, and a new reset token although nothing was lost. `ResyncBaseline` has a new field in cluster version 3.

**Tests.** `ForcedStartScenarioTest.forcedNodeWhoseMajorityIsDownServesWithASkippedMemberThatAcceptsItsDisk`, and `...ThatHasSeenALostVote` for the remainder.
