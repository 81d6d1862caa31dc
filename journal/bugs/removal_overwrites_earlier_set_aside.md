# removal_overwrites_earlier_set_aside

A case that the fix of [removal_deletes_earlier_set_aside](removal_deletes_earlier_set_aside.md) missed.

**Found by** an independent model testing that fix, in 2 of 2 runs.

**Symptom.** A replaced node's `set-aside/` had the only copy of a commit. After a majority's reboot the node started once more, and that commit was gone.

**Cause.** After any jump, `Runs.isDataRedundant` is false, so the node sets its data aside instead of deleting it. `DataDirectory.setDataAside` replaced the earlier directory.

**Fix.** The data moves to the first unused name of `set-aside`, `set-aside-2` and so on. It is still one rename, so a crash leaves nothing half done, and it frees or needs no data block.

**Rejected.**

- Keeping both only on a removed node, as the report suggested. A second rollback or a damaged block would still delete the only copy of the commits that `force-start` gave up.
- Keeping the latest data in `set-aside/` and renaming the earlier one. An operator may be copying that directory.

**Other places.** `DataDirectory` has two more deletions, and both are of `deleted/`, which only ever receives the data in use. The start that finishes an interrupted move uses the same code as the move.

**Cost.** Each copy takes disk space until an operator deletes it. A node whose data is set aside repeatedly can lack the space for its rebuild, and then reports a full disk.

**Tests.** `DataDirectoryTest.keepsAllDataThatWasSetAside`, `removalThatSetsDataAsideKeepsTheEarlierData` and `completesInterruptedSettingAside`. The first and the last used to assert the replacement.
