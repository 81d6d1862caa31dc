# UIDVALIDITY can equal a lost value after a rollback

**Promise.** A rollback or recovery gives each folder a new, higher UIDVALIDITY.

**Cause.** Each folder creation adds 1 to the account's counter, besides the elapsed seconds. A rollback undoes the counter and the position.
After 50 undone creations, a renewal in the next 50 s allocated one of their values again.

**Fix.** Every renewal adds 65,536, which is over six times the folder limit.

| Option | Result |
|---|---|
| A random step | Two rollbacks to one position would not get increasing values |
| The wall time, with a wait of up to a second for each allocation | A restore would depend on the clocks, and an import of 1,000 folders would take 17 minutes |
| A fixed margin | Chosen. The remaining range of 32 bits allows about 30,000 renewals of an account |

These were compared by reasoning. **What remains:** a rollback that undoes an earlier renewal also undoes its margin. Only the seconds between the two renewals then separate the values.

**Test.** `UidValidityTest.rollbackExceedsTheValuesOfUndoneFolderCreations` fails without the margin.
