# rejected_replica_waits_for_disk_space

**Found by** the author of the saved copies, as a limit of their design.

**How it showed.** A replica on the rejected side of a fork must save its data before it is reset. With a full disk it waited, and did not vote in that group.

**Cause.** A copy could only be written to the replica's own disk.

**Fix.** With a full disk, `ReplicaSaver` sends each page to another node, and reads the next one after the receipt. The receiver reports the copy with its last page, and only then is the replica reset.
After a timeout the save starts again with another receiver. A shard or disk that is being given up does the same. If no node has space, the replica waits as before.

| Rejected option | Objection |
|---|---|
| Reset it without a copy | It may have the only copy of acknowledged commits |
| Save the copy in the reserve | It needs twice its size there, and frees nothing until it is complete |
| Keep the rows in place, as for rows that the scrubber rejects | That needs a second log for the group |

**Cost.** A round trip and a remote sync for each page. A crash between the last receipt and the reset can leave two copies. It needs cluster version 3.

**Tests.** `SavedCopyScenarioTest.rejectedReplicaWithAFullDiskVotesForACurrentRead`, `replicaWithAFullDiskSavesItsPagesOnAnotherNode` and `replicaKeepsItsRowsWhileNoDiskHasSpaceForThem`.
