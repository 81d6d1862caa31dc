# select_map_halts_starting_node, select_map_halts_discarded_node, recover_halts_discarding_node, select_map_fails_on_discarding_node, force_start_fails_although_it_worked

**Found by** two independent models, one testing the core and one the operator's tools. The first four came with this release's [comparison of a disk before its discard](detected_rollback_makes_no_saved_copy.md).

**How it showed.** `select-map` and `recover` halted each node that was giving up its disk, so it saved no copy until it was restarted. A repeat of `select-map` failed with "The node is empty".
`force-start` exited with 1 in 2 of 8 runs although it had worked.

**Cause.** One assumption, in the node and in the commands: a node that acknowledges a change, or reports a cluster, has a shard map. One that compares its disk, or restarts after its forced start, has none.
The simulator calls `Node` directly, and never ran the line that answers the call.

**Fix.** The answer is then an empty map. The commands pass over a node whose map they cannot fetch, as they pass over one whose status they cannot fetch.

**Cost.** None.

**Test.** `NodeWithoutMapTest`.
