# saved_copy_keeps_deleted_group

**Found by** the author of the saved copies, as a limit that it left open.

**How it showed.** A node that had saved one side of a fork, and was then drained, kept those rows without a time limit after the group's deletion.

**Cause.** The node looked for the deletion only in its own replica, which leaves with the shard.

**Fix.** For a shard that it does not store, the node reads the group's state from its voters, with the query that backups use. It has one such read in flight, and starts at most one in each tick.

**Not covered.** `set-aside/` is never deleted by the node, since it may hold the only copy of a commit. `erase-deleted` fails and names it.

**Cost.** One small read in each tick while the node has such a copy with content.

**Test.** `SavedCopyScenarioTest.pagesAreErasedFiveDaysAfterTheDeletionOfTheirGroup`, with a shard that has left.
