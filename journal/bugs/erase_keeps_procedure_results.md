# `erase-deleted` keeps a value that a procedure has returned

**Open.**

**Promise.** If `kopra node erase-deleted` succeeds, no data directory has a value that was deleted before it began.

**Seen** on a cluster of one node:

1. Put 64 random bytes in a row.
2. Call a procedure that returns them and writes nothing, with a generated id.
3. Delete the row, and run `erase-deleted`. It succeeds, and a page file still has the bytes.

Without step 2, or on 0.5.0, no file has them.

**Cause.** A [hidden entry](../hidden-entries.md) stores the result in the transaction's record. By the code, 0.5.0 did the same for procedures
that write, and for named ids. A generated id's record expires only with later commits, so an idle group keeps it. Only a group's deletion erases results.

| Option, not built | Objection |
|---|---|
| Store no result in a hidden entry | After any lost response, a resend gets `is_result_erased`, which applications read as a deleted group. Other results remain |
| Execute the repeat again, and discard its writes | Its result can differ from the first |
| `erase-deleted` runs `ResultEraser` on every group | The likely fix. It needs a commit in each group, a bound other than `last_deletion`, and a new meaning of `is_result_erased` |
