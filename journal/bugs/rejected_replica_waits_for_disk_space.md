# rejected_replica_waits_for_disk_space

Open. Only the options below were considered; none was built.

**Found by** the author of the saved copies, as a limit of their design.

**How it shows.** A replica on the rejected side of a fork must save its data before it is reset. With a full disk it waits, and does not vote in that group.

| Option | Objection |
|---|---|
| Reset it without a copy | It may have the only copy of acknowledged commits |
| Save the copy in the reserve | The copy goes to the index, where it needs twice its size, and frees nothing until it is complete. A group's size is not known in advance, so a large one would fill the reserve again and again |
| Keep the rows in place, as for rows that the scrubber rejects | That needs a second log for the group, since the fork's entries and tail must be kept too |

A full disk votes for no put in any case, so the group loses that vote only for deletes and current reads.

**Test.** `SavedCopyScenarioTest.replicaWithAFullDiskKeepsItsRowsUntilItCanSaveThem` shows the wait, and that it ends when there is space.
