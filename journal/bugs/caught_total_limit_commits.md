# caught_total_limit_commits

**Found by** an independent model testing the Java client.

**How it showed.** A put threw `LIMIT_EXCEEDED` for the transaction's size. The function caught that and overwrote another row with a short value. The transaction committed, with the row whose put had thrown.

**Cause.** `BufferedTransaction` buffered a write and then checked the totals, without remembering a failure. The commit checked only the final totals.

**Fix.** An exceeded total is remembered like any other exceeded limit, for mutations, messages and timers. The transaction is then refused, in a client, a node and a child process.

**Rejected.** Undoing the write. A range delete is hard to undo, and the API already says that an exceeded limit refuses the transaction.

**Other places,** by reading. Every other exception of `BufferedTransaction` precedes its effect. `Table.putRow` checks for duplicates and computes all index keys before the first write, and a limit
after that refuses the transaction. `Table.putRows` documents that earlier rows stay, and writes their index entries. An index build that throws leaves its cursor, and its entries are written again.

**Cost.** A function that went past a total and then shrank the transaction is now refused.

**Test.** `BufferedTransactionTest.staysFailedIfItShrinksAfterACaughtTotalLimit`.
