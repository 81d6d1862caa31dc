# restored_majority_sets_its_rows_aside

**Found by** a model that reviewed the simulator's rules: a node's own decision to set its data aside excused the loss that followed.

**How it showed.** Two disks of three were restored from copies, and the third voter had seen later states. Both nodes set their data aside. `recover` then emptied every group of which the survivor was a witness, although the copies had its earlier rows.

**Cause.** A node gave up its disk on proof that it was old, whether or not anything could rebuild it.

**Fix.** A starting node sets its data aside only if each of its shards has a majority of other sources with all their rows, which have passed their own checks or contradict it too. Otherwise it waits with its data.
`force-start` then makes the peers that have contradicted it discard their records of it. The start continues as after a rollback that nobody has seen: the node fetches the later logs and rows, its shards get new reset tokens, and a group without current rows goes on from the latest.

**Rejected.**
- Giving up the peers that contradict it, as with silent ones. They have the latest commits.
- Letting `recover` read such a disk. The node would need a state in which it serves copies and has no incarnation.

**Not covered at first,** and fixed with [detected_rollback_makes_no_saved_copy](detected_rollback_makes_no_saved_copy.md). A node that is already running when a peer proves a loss, or whose watermark is intact after a snapshot of its memory, still sets its data aside at once. So does one that a later map or a joining member contradicts.
Overruling a joiner was tried: no resync lists it, so its copy of the lost history forked the system group (seed 70000217 with a loss in every run).
A group that goes on from older rows also discards the entries that only a log held, with no saved copy (`forced_start_discards_logged_entries`). Saving them at the forced nodes would not be enough:
a witness discards its own at an ordinary skip, and cannot tell that the rows were lost. The simulator exempts those entries, where it used to exempt the whole disk.

**Cost.** An old disk waits while another voter of three is down; it could not have been admitted then either. A field in `ProgressQuery`. The rule applies from cluster version 3.

**Test.** `ContradictingDisksScenarioTest.restoredMajorityKeepsItsRowsAndContinuesWhenItIsForced`, and the simulator's operator in every seed that rolls back a majority.
