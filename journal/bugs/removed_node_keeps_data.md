# removed_node_keeps_data

Also `embedded_reference_retains_chunks`, and what `removed_node_keeps_data_after_power_loss` means for an erasure.

**Found by** the authors of the erasure barrier and of the value index, as limits that they left open.

**How it showed.** `erase-deleted` succeeded while a node that had been replaced when stopped had all rows. It also succeeded while a group retained streamed values of 0.5.0 whose rows were deleted.

**Cause.** The command asked only the members of the map, and took a retained value for a live one.

**Fix.** The cluster can erase neither, so the command fails and names the place.

- The map already lists the addresses of the members that did not answer at their removal. The command names each one that is not given with `--wiped`.
- `ValueIndexBarrier` names up to 20 groups with retention rows, after it has completed the index of all.

| Rejected | Reason |
|---|---|
| The removed node reports that it has deleted its data | It may have set the data aside, and a dead machine never reports |
| Remove a wiped address from the map | It needs a new kind of change, and the controller uses the list to reach disks with an old map |
| The erasure releases retained values | A reference may be stored in any form, so that would delete live attachments |

**Cost.** After the replacement of a stopped node, every later `erase-deleted` needs `--wiped`. The map keeps the last 64 addresses.

**Tests.** `EraseCommandTest.namesEachStoppedAndRemovedNodeThatIsNotWiped`, which replaces a scenario that expected the failure from a node, and `UploadScenarioTest.erasureFailsUntilRetainedValuesAreReleased`.
