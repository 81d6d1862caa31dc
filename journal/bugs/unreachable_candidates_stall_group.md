# Two candidates that cannot hear each other stall their group (K16)

**Found by** an existing scenario test, `CommitScenarioTest.commitsWhileTwoCandidatesCannotHearEachOther`. It failed after an unrelated change had made nodes draw one more random number.

**Symptom.** With the home dead and no path between its two successors, none of the first 100 writes was answered in 9 s.

**Cause.** By reading: a winner may have to wait until the other site's leases end, which takes over 2 s, and the other site returns after a random delay of at most 2.9 s that starts
much shorter. So the first commit was left to chance, and the test had passed by its seed ([election-contests.md](../election-contests.md)).

**Fix.** Before its third to fifth election with no commit, a site that a lower-numbered one has displaced waits for two leases, and the lower one does not wait. A permanent priority would block the group if the
lower site can win elections but not commit, so the random delays follow after that.

**Remains.** Neither site can forward to the other, so they still take turns, and each write at the loser waits for its turn.

**Cost.** None for an ordinary failover, which has one election.

**Test.** The same test with the same bounds, now also after one to seven earlier writes, which give the candidates other delays.
