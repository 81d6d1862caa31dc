# tails_block_jump_map

A cluster that lost power with many uncommitted entries could stay unavailable for good.

## How it showed

Simulator seed 7002392 failed its check of membership convergence: a position jump was still pending after every fault had ended. About 45,000 other seeds had missed it. The seed also fails on ac7bfb35.

## Cause

While a jump is pending, the groups of its shards commit nothing. Their leaders still hold their uncommitted tails, which count against `HeapTails`.
Once those filled the budget, the write of the shard map that has the jump got `OVERLOADED`. The tails waited for the map, and the map for the tails.

The first guess was the write window, which refuses with nearly the same text. Exempting the map from it alone did not make the seed pass.

## Fix

The system group is exempt from the tail budget, both for a write and for an election, and from the write window. No client can write that group.

**Cost.** The system group's tail is no longer within the node's budget. The limit of one group's tail still bounds it.

## Test

`JumpScenarioTest.jumpCommitsWhileUncommittedEntriesFillEveryLeader`. Its first version passed without the fix, because the map committed before the other groups were elected. It now drops the system group's messages for five leases.
