# two_rollbacks_set_all_data_aside

**Found by** simulator seed 65006839, which was first taken for an error of the simulator. An independent model showed it on real processes.

**How it showed.** After a restore of all disks, one node got its newer disk back. All three nodes set their data aside.

**Cause.** A starting node believed any report of a loss, also from a starting peer whose records were from the history that the restore had given up.

**Fix.** It believes a peer that runs, or that has accepted its own answer. Peers that still wait for that answer count only if they are a majority of each shard that they share with the node (`Contradictions`).
Otherwise both sides wait with their data, `status` says so, and `force-start` chooses one. The field `awaits_answer` already existed, so no format changes.

**Rejected.** Comparing the generations of the two maps. A starting node adopts the later map at the first answer, and then reports with that.

**Cost.** An old disk among rebooting peers is set aside one query later.

**Test.** `ContradictingDisksScenarioTest`.
