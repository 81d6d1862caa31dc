# cache_conflicts_with_tool_options

**Found by** an independent model testing the JVM caches.

**How it showed.** After `create-cache`, no command started if `JAVA_TOOL_OPTIONS` had `-Xshare:off`.

**Cause.** The launcher and `NodeJvm` looked for conflicting options only in Kopra's own variables.

**Fix.** Both also read the three variables of the JVM. The cache is now synced before its rename too, because the tester crashed a JVM with one whose tail was zeroed.

**Cost.** None.

**Test.** `.ci/run` starts the command with its cache and that variable. The nodes' cache and the sync have no test.
