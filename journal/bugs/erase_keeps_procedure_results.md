# `erase-deleted` keeps a value that a procedure has returned

**Open.** Put a row, call a procedure that returns its value, delete the row, and run `erase-deleted`. The command succeeds, and a page
file still has the value. It was shown on real processes.

The transaction record stores the procedure's result for resends. By reading, a record expires only after later ids, so never in an idle
group, and only a deletion of the group erases results. Release 0.5.0 had this for procedures that write and for named ids. [Hidden
entries](../hidden-entries.md) extended it to procedures that only read, for which 0.5.0 passes the same run.

Omitting the result from such a record would answer every resend with `is_result_erased`, which clients take for a deleted group. The proposed
fix, not built, is that the erasure barrier runs `ResultEraser` on each group.
