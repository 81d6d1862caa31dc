# kept_shards_escape_erase_deleted

**Found by** an independent model testing the fix of [recover_during_move_empties_group](recover_during_move_empties_group.md), which caused it. No release has it.

**Symptom.** After `node recover` during a `node replace`, `node erase-deleted` succeeded while the leaving node's page files had the values of 58 of 400 deleted groups.

**Cause.** That node keeps its released shards for `set-aside/`, and no deletion reaches them.

**Fix.** The command names such a node and fails. The copy itself is intended: it may be the last one.

**Cost.** The command cannot succeed until the node is removed. That node keeps every recovered shard, so it frees no space during the rest of its move.

**Test.** `EraseCommandTest` covers the selection of the nodes. The command's failure was checked on real processes.
