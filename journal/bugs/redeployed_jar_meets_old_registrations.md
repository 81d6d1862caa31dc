# redeployed_jar_meets_old_registrations

**Found by** the model that fixed [reloaded_jar_fails_later_calls](reloaded_jar_fails_later_calls.md), by reading.

**How it showed.** A jar registered a security provider or an MBean. The calls of its second deployment got the first one's provider, or failed to register their MBean, until the node restarted.

**Cause.** Only a reload waited for the earlier class loader. A deployment cannot wait for its collection, since that version is still active.

**Fix.** `DiscardedLoaders` admits no class loader while a security provider or an MBean belongs to another one of the node. The new version runs in a child process, which has one copy, and `status` says so.

**Rejected,** by reasoning. Removing the old registrations: the old version's calls still run, and a rollback would not register them again.

**Not covered.** A registration that the old version first makes after the new one was loaded, and other registries of the JDK.

**Cost.** Every later version runs in the child until the node restarts, also one that would have replaced the registration itself.

**Test.** `CallIsolationTest.runsAVersionInAChildProcessWhileTheJdkHasAnObjectOfAnother`.
