# removal_deletes_unreported_copies

**Found by** a model that read the code of the saved copies.

**How it showed.** In a scripted cluster, a node had a lost commit only in an unreported copy. After its decommission, no node had that copy.

**Cause.** A drained member deleted its data at once unless it had a reported copy. A member that compared its disk first sent its discarded tails, but not its retained copies.

**Fix.** A leaving member hands both kinds to another member before its removal. One that was removed while it was stopped does so before it deletes its data.

**Cost.** The removal waits for those transfers, eight at a time. A retained copy needs a member with free space.

**Test.** `SavedCopyScenarioTest.unreportedCopyOutlivesTheRemovalOfItsNode`. It was not run on real processes.
