# recovery_executor_removes_itself

**Found by** simulator seed 92001501. It was not reproduced on real processes.

**How it showed.** A recovery never ended, and no node could change the shard map.

**Cause.** A forced start had abandoned the member that later executed `recover`. Once that member could be rebuilt, its own planner removed it, while the map still named it as the only member that may change the map.

**Fix.** `MapPlanner` removes no abandoned member while it executes a recovery.

**Cost.** Its rebuild starts after the recovery has handed the map over.

**Test.** `MapPlannerTest.keepsAnAbandonedMemberWhileItExecutesARecovery`.
