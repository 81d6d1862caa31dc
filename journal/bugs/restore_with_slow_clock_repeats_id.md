# restore_with_slow_clock_repeats_id

**Found by** an independent model testing wrong clocks.

**Symptom.** After a restore on a node whose wall clock was 50 minutes behind, a late resend of a committed id ran a second time.

**Cause.** The switch set the group's floor to the lower of the backup's floor and the leader's clock. The backup has no records below its
own floor, so the ids between the two were neither refused nor recorded.

**Fix.** The backup's floor is taken as it is. The clock had guarded against a client that forges `stored_state`, so a chunk without an
admin certificate is now refused if its floor is ahead of the clock. Refusing the admin too would make a disaster recovery depend on time
synchronization. A floor that would reach the keys of named ids is always refused.

**Other places.** Any number of sites, and a group that `node recover` has emptied, use the same line. The only other rise of the floor,
`raiseFloor`, deletes records only below the value that it stores.

**Cost.** A backup from a cluster whose clocks were ahead keeps its high floor. Clients then date their ids as the refusal tells them.

**Tests.** `RestoredTransactionsTest.keepsTheFloorOfABackupThatIsAheadOfTheClock` and `refusesAFloorAmongTheNamedIds`.
