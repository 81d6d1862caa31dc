# recursive_allocation_ends_node

Fixed for arrays; open for other objects.

**Found by** an independent model testing [the check of arrays](two_dimensional_array_ends_node.md). Release 0.4.0 has it too.

**Symptom.** A procedure that built a tree with `new long[8000]` in each leaf ended its node with `OutOfMemoryError`. The resend ran in a child process and was refused.

**Cause.** Small allocations were left to the checks at backward branches, and a recursion has none.

**Fix.** The allocation of a small array counts as an iteration. It costs a thread-local lookup.

**Not built.** A check at each method entry or `new` would cover all objects. It would stop calls inside many more `finally` blocks, and push more classes past the size at which they lose all checks. There was no time to test that.

**Tests.** `SupervisedProcedureTest`: `allocate-arrays-recursively`, and `stopsARecursionThatAllocatesTooManyObjects`, which is expected to fail.
