# UIDVALIDITY could equal a lost value after a rollback

**Promise.** A rollback or recovery gives each folder a new, higher UIDVALIDITY.

**Cause.** Each folder creation added 1 to the account's counter, besides the elapsed seconds, so values ran ahead of the clock. A rollback undoes the counter and the position.
Only the clock and the random reset token survive it, and only the clock has an order.

| Option | Result |
|---|---|
| A random step | Not higher |
| A margin of 65,536 at each renewal | The first fix. A rollback that undoes a renewal also undoes its margin |
| The Unix time, with a wait for each allocation | Dismissed at first: importing 1,000 folders would take 17 minutes |
| The same, but folders share a value | Chosen. RFC 3501 orders only the values of one name, which I had overlooked |

**Fix.** No value exceeds the time of its allocation. A new folder takes the value of the last renewal, or one more than its name last had. A renewal takes a second that began after
the server read the new reset token. The call carries that token, because a call that is retried across the rollback has an old time. If a stored value is over 2 s ahead, a clock is wrong, and the renewal adds a step from the token.

**Limit.** Order needs clocks that differ by less than the time between the lost allocation and the renewal. No design avoids that once all other state is lost.

**Test.** `UidValidityTest.rollbackExceedsTheValuesOfUndoneRenewals`.

## What remains: uid_validity_repeats_after_rollback, undeclared_rollback_reuses_uids

**Clocks that differ.** A renewal is a function of the restored rows, the new token and the clock. None depends on the lost value, which a faster clock can have made any later second.
So for each result there is a lost history with that value or a higher one. Random bits would make equality rare, but give up the order that RFC 3501 requires, also with right clocks.

**An undeclared rollback.** All disks then hold a state that they once really had. A power loss at that moment leaves the same bytes, so a node acts alike in both cases.
Only a new UIDVALIDITY after every loss of all nodes' memory would cover it, and a snapshot with memory defeats even that. Each power loss would then make every program download all mail, and stop `mbsync`.
The mail server keeps no state that could tell the two apart, and an IMAP client sends no token.

**Tests.** `UidValidityTest.rollbackExceedsAnUndoneValueOfAFasterClock` and `undeclaredRollbackReusesNoUid`, which are expected to fail.
