# saved_copy_is_not_replicated

**Found by** the authors of the fork handling, who listed it as a limit.

**How it showed.** A saved copy was on one disk, so the loss of that disk lost the discarded commits.

**Cause.** Replication had been rejected as too much protocol. [The discard of a disk](detected_rollback_makes_no_saved_copy.md) now needs the same transfer.

**Fix.** `SavedCopyTransfers` sends each reported copy to a second node under the same id, preferably a voter of the group in another site. `fork acknowledge` names each id to every node.

**Other places.** A node that holds a copy of another member's group asked for that group's state in every tick, to notice a deletion. Seed 82000015 then never became quiet. The interval now doubles up to an hour.

**Not covered.** A replica that is lost is not replaced, and no backup has saved copies.

**Cost.** Twice the space, and two lines in `kopra fork list`. It needs cluster version 3, after which older copies are sent too.

**Test.** `DiskDiscardScenarioTest.savedCopySurvivesTheLossOfItsDisk`.
