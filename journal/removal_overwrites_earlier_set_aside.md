# removal_overwrites_earlier_set_aside

Open; no fix was attempted yet. A case that the fix of [removal_deletes_earlier_set_aside](removal_deletes_earlier_set_aside.md) misses.

**Found by** an independent model testing that fix, in 2 of 2 runs.

**Symptom.** A replaced node's `set-aside/` had the only copy of a commit. After a majority's reboot the node started once more, and that commit was gone.

**Cause.** After any jump, `Runs.isDataRedundant` is false, so the node sets its data aside instead of deleting it. `DataDirectory.setDataAside` replaces the earlier directory.

**To try.** A removed node is not rebuilt, and needs no space, so it can keep both.

**Test.** `DataDirectoryTest.removalThatSetsDataAsideKeepsTheEarlierData` is expected to fail. The directory cannot yet tell a removal from a rebuild, so a fix will change that call.
