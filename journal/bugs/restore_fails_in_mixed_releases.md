# restore_fails_in_mixed_releases

**Found by** an independent model testing upgrades and backups, before the release.

**How it showed.** While a node ran 0.6.0, the new command's `restore --all` of another cluster's backup file failed with `INVALID_REQUEST` and restored no group. Messages then waited for `backup cancel`.

**Cause.** The fix that keeps a cancelled restore from creating groups added `SetPlacement.is_for_restore`, and set it at every cluster version. Release 0.6.0 refuses unknown fields in every action except a restore's chunk.

**Fix.** The restore sets the field only from cluster version 3. Below that, no node stores whether a group is unwritten, so the field had no effect. It is the only new field in an action other than a chunk.

**Cost.** None, but a restore that starts before `upgrade finalize` and is cancelled after it can leave an empty group listed.

**Test.** `GroupRestorerTest.placementHasOnlyFieldsOfTheEarlierReleaseUnlessTheSettingsPermitMore`. The tester's script runs it against real nodes of 0.6.0.
