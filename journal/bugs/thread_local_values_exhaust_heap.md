# thread_local_values_exhaust_heap

**Found by** an independent model testing the fix of [replaced_procedures_stay_in_heap](replaced_procedures_stay_in_heap.md), which caused it. No release has it.

**How it showed.** Each call started a thread, whose `ThreadLocal` value held 256 KiB and that thread. The node ran out of heap after about 1,130 calls.

**Cause.** `ProcedureThreadLocal` keeps the values in a map with weak `Thread` keys. A value that refers to its thread keeps the key reachable.

**Fix.** An insertion removes the values of terminated threads whenever the map has doubled since the last removal.

**Rejected.** Using the map only on the node's threads. They are known by name, which a procedure can change.

**Cost.** A `ThreadLocal` can keep twice as many values as it has had live threads at once.

**Test.** `ProcedureThreadLocalTest`.
