# status_omits_why_move_waits

**Found by** an independent model testing small disks.

**How it showed.** `node replace --wait` onto a small disk waited without end, and `status` showed no problem.

**Cause.** The planner starts no copy that would fill its target, so the disk never counts as full. Only the controller knew the reason.

**Fix.** The controller's status names the members for whose space a shard stays where it is.

**Cost.** None.

**Test.** `MapPlannerTest.memberGetsNoMoreShardsThanItsDiskHolds`.
