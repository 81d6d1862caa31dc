# full_disk_fetches_puts_into_reserve

**Found by** an independent model testing the first attempt at [row_deletes_wait_behind_missed_puts](row_deletes_wait_behind_missed_puts.md). It needs nothing of that attempt.

**How it showed.** On real processes, one node had a file system of 700 MiB, and had missed about 180 MB of one group's puts. It fetched them until 8 to 17 MiB were free, never reached the
delete behind them, and did not come back after a restart. The group's deletion, which the README recommended, was enough. So was the delete of one row with a majority full.

**Cause.** Only background replies were limited to deletes, and those only until the group was deleted. Nothing compared a reply with the free space.

| Path that stored missed puts on a full disk | Now |
|---|---|
| The group's deletion | Only if they fit, which a scan of the log finds out first |
| A delete that uses the reserve, although this vote is not needed | No fetch |
| A current read at this site, as a reader or not | Forwarded to the leader, with no repair |
| The leader's push of a short log to a lagging site | Omits full disks. Reading had missed it; a test of the second row showed it |
| A needed vote, an election, a snapshot's source, a scrub | They still fetch, down to the limit below |

**Fix.** `Learner` takes no put on a full disk unless `Storage.getSpareBytes` has three times the unwritten replies: for the WAL, the retained entries and the rows. The spare bytes are the free space without
the memtables, the 80 MiB of cleaning and an eighth of the reserve. They follow the size of the page files between two measurements, so a checkpoint does not seem to free its memtable's bytes.

A limit of half the reserve was rejected: with a small reserve it is below what cleaning needs, and a reserve above the disk's size would permit nothing.

**Cost.** If a delete needs the vote of a full node whose missed puts do not fit, it waits for another voter or for space. Before, it stopped that node for good. While a disk is full, current reads of its
marked groups go to the leader. A node that has already used up its reserve still needs space from outside.

**Tests.** In `FullDiskScenarioTest`: the three `fullMajorityFetches` tests and `currentReadAtAFullDiskFetchesNoPuts`. `FullDiskTest.requiredBytesIncludeTheMemtableAndOneCleaning`.
On real processes the node now keeps over 100 MiB in both cases, and restarts.
