# downgrade_moves_positions_backwards

**Found by** an independent model testing the upgrade.

**Symptom.** Release 0.2.0 opened a directory that the new build had used, and reported lower positions.

**Cause.** Several fixes add stored fields and a row space, each compatible on reading, and none raised the format. Release 0.2.0 ignores a shard's position offset, and the markers that keep a restored message from being sent twice.

**Fix.** The data format is 4. A node relabels format 3 at its start, and 0.2.0 then refuses the directory.

**Cost.** There is no downgrade.

**Test.** `DataFixtureTest.crashedLeaderRecoversItsWalAndItsTail`.
