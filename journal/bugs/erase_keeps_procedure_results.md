# `erase-deleted` keeps a value that a procedure has returned

**Promise.** If `kopra node erase-deleted` succeeds, no data directory has a value that was deleted before it began.

**Seen** on a cluster of one node:

1. Put 64 random bytes in a row.
2. Call a procedure that returns them and writes nothing, with a generated id.
3. Delete the row, and run `erase-deleted`. It succeeds, and a page file still has the bytes.

Without step 2, or on 0.5.0, no file has them.

**Cause.** A [hidden entry](../hidden-entries.md) stores the result in the transaction's record. By the code, 0.5.0 did the same for procedures
that write, and for named ids. A generated id's record expires only with later commits, so an idle group keeps it. Only a group's deletion erases results.

| Option | Objection |
|---|---|
| Store no result in a hidden entry | After any lost response, a resend gets `is_result_erased`, which applications read as a deleted group. Other results remain |
| Execute the repeat again, and discard its writes | Its result can differ from the first |
| `erase-deleted` runs `ResultEraser` on every group | Chosen. It costs a hidden entry in each group with results, and named ids lose their results |

**Fix.** The command has a first phase, in which each node's `ErasureSweeper` sends `ResultErasure` steps to the leader of each of its groups. A step rewrites records without their
results, and keeps their positions and error codes, so no id executes again. The barrier starts only after that phase has ended on all nodes, so it covers these entries like any acknowledged deletion.

- The cursor travels in the call and its response, so the group's state has no new field, and any step may be repeated.
- The first step fixes the bound, and the first rewrite follows five leases later. Without that, a client whose response was lost during the command would get `is_result_erased` for a current call.
- Searching the local rows first would save calls, but a lagging replica does not show all records.

**Tests.** `ResultEraserTest.requestedErasureRemovesOnlyEarlierResultsAndNoIdExecutesAgain`, `ErasureScenarioTest.erasesResultsAtEveryFullSiteWithoutTakingAPosition`.
