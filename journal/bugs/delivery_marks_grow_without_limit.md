# delivery_marks_grow_without_limit

Open. No bounded state keeps deliveries exactly once.

**Found by** the author of [shard generations](../shard-generations.md).

**How it shows.** Each generation and each leader of a sender adds a row to every receiver that it sends to. No row is deleted.

**Built attempt.** The last four proposers in one row, and one sequence for all earlier ones. It dropped an acknowledged message after five proposers of a lost history.

**Why no bound is possible.** Let the sender go through n generations. In generation i it commits message i, and its disks are copied while that message is queued.
The message is then delivered, or the sender returns to a copy from before its commit. All 2^n subsets can be the delivered ones.
Now restore copy i. The sender is in the same state for every subset, and delivers message i. The receiver must apply it exactly if i is not in the subset.
So it needs a different state for each subset, which is n bits. The same holds for n leaders: each leaves an undecided entry on its disk, which the next leader adopts or replaces, and which `node recover` can later commit.

That also rules out a sender that names the generations whose messages it has removed. A restored copy has not made that announcement, and sends under a new ballot, so no fence tells its message from a new one.

**Size.** At most one row for each message, of 25 bytes plus the sender's id.

**Test.** `KnownTransactionBugsTest.receiverKeepsBoundedMarksForOneSender` stays as an expected failure.
