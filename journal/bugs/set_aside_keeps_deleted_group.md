# set_aside_keeps_deleted_group

`status` now names the directory. The data stays, and no safe fix removes it.

**Found by** the list of the manual's caveats.

**How it shows.** A group that is deleted after a node has set its data aside stays in `set-aside/`. `erase-deleted` failed for it, but nothing told an operator who relied on the limit of 7 days.

**Change.** `NodeStatus.set_aside_paths` lists the directories, and `kopra status` shows them among the node's problems. They do not affect `is_fully_replicated`.

**Why the node cannot erase it.** Data is set aside when it is damaged, or may have commits that the cluster lacks. In a damaged file, the node cannot tell which bytes belong to the deleted group.
So it can only delete the whole file, which may be the last copy of another group's commit.

**Test.** `DiskStorageTest.erasureReachesDataThatWasSetAside` is an expected failure.
