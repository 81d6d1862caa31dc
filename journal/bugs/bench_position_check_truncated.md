# The benchmark's check of positions could not fail

`mail` compares each read's position with the highest one that the group had answered before the read began. `GroupLedger` kept
that position in an `int`. Since positions started at the cluster's creation time in microseconds, the check compared a 16-digit
position with the low 32 bits of an earlier one, and always passed.

Folder counts and change lists also compare the application's change count, so they were still checked. A page of messages, 15%
of the reads, had only the position. No published run could have reported a stale page.

It was found by reading, while adding body reads, which also have only the position. The ledger now keeps a `long`, and
`GroupLedgerTest` covers it.
