# saved_copy_is_not_replicated

**Found by** the authors of the fork handling, who listed it as a limit.

**How it showed.** A saved copy was on one disk, so the loss of that disk lost the discarded commits.

**Cause.** Replication had been rejected as too much protocol. [The discard of a disk](detected_rollback_makes_no_saved_copy.md) now needs the same transfer.

**Fix.** `SavedCopyTransfers` sends each reported copy to a second node under the same id, preferably a voter of the group in another site. `fork acknowledge` names each id to every node.

**Other places.** A node that holds a copy of another member's group asked for that group's state in every tick, to notice a deletion. Seed 82000015 then never became quiet. The interval now doubles up to an hour.

**The remainder.** The first fix kept only a flag, so a lost replica was not replaced, and five sites had only two. A record now names the members that have had the copy.
It is sent again whenever fewer of those remain in the map than a majority has sites. No backup has saved copies: they now outlast the same losses as the log.

**Cost.** Twice the space with three sites and three times with five, and as many lines in `kopra fork list`. It needs cluster version 3, after which older copies are sent too.

**Test.** `DiskDiscardScenarioTest.savedCopySurvivesTheLossOfItsDisk` and `savedCopyIsSentAgainAfterTheLossOfAHolder`.
