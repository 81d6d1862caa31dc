# replaced_procedures_stay_in_heap

**Found by** an independent model testing deployments ([journal](../procedure-deployment.md)).

**How it showed.** With 40 MiB of static data and a `ThreadLocal`, the seventh deployment exhausted a majority's heaps.

**Cause.** A value in a worker's thread-local map refers to its class loader, which refers to the map's weak key. A thread that a jar has started refers to the loader too.

**Fix.** The class loader replaces `ThreadLocal` by `ProcedureThreadLocal`, which holds the values itself, so they go with the loader. A thread cannot be ended, so `DiscardedLoaders` bounds the rest.
While eight unused loaders survive a collection, or one does and half of the heap is in use, the node loads no further one. The version then runs in a child process, `status` reports that, and
the node tries again with a growing delay. The same bound covers the loaders that [a stopped call](stopped_call_fails_later_calls.md) discards.

**Rejected.**
- Renewing the workers and the loop's thread at each unload. It changes the event loop, and does nothing about a jar's threads.
- Clearing the threads' maps by reflection. It needs `--add-opens`, and an entry does not say which loader it belongs to.
- Refusing a deployment at the bound. That would also refuse the rollback that repairs it.

**Cost.** A jar's `ThreadLocal` is a lookup in a concurrent map. At the bound, each attempt to load runs a full collection. An `InheritableThreadLocal` is not replaced, and falls under the bound.

**Tests.** `CallIsolationTest.threadLocalsKeepNoUnloadedVersionInTheHeap` and `runsAVersionInAChildProcessWhileTooManyUnloadedOnesAreInTheHeap`.
