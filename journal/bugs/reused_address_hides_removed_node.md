# reused_address_hides_removed_node

**Found by** an independent model testing the fix for [removed_node_keeps_data](removed_node_keeps_data.md).

**How it showed.** A stopped node was replaced, and a later node got its address. `erase-deleted` succeeded while the old disk had a deleted value. It also ignored a running node that kept `set-aside/` after its removal.

**Cause.** The command read `removed_addresses`, which exists to notify old disks. It omits an address that a member has, and a member that answered at its removal.

**Fix.** From cluster version 3, `ShardMap.unerased_addresses` has an entry for each such member. A leaving member reports whether it has a `set-aside/` or saved copies, and the map says whether it is abandoned
or keeps recovered shards. Each `--wiped` covers one entry, so the name of an earlier disk does not cover a later one at the same address.

**Rejected.** Keeping the address in `removed_addresses`: its readers treat each entry as a former voter. Recording every removed member: most delete their data.

**Not covered.** Addresses that were reused before version 3. The old disk of a member that an empty node has replaced under the same name.
A running member that sets its data aside only because it has missed maps, or that stops between its last report and the deletion.

**Cost.** Up to 64 more addresses in the map. A node that was removed while stopped, and then added again, needs `--wiped` although it has deleted its data.

**Tests.** `MapPlannerTest.mapRecordsTheReusedAddressOfAStoppedAndRemovedMember` and `mapRecordsOnlyTheRunningMemberThatKeepsDataAfterItsRemoval`; `EraseCommandTest.namesAnAddressOnceForEachRemovedNodeThatHadIt`.
