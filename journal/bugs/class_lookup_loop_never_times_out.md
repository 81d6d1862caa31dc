# class_lookup_loop_never_times_out

**Found by** an independent model testing the fix of [first_call_times_out_loading_classes](first_call_times_out_loading_classes.md), which caused it. No release has it.

**How it showed.** An endless loop around `Class.forName` of a missing class had no outcome in 30 s, and its message blocked the queue.

**Cause.** Every lookup of a class was exempt from the timeout. Only definitions are finite.

**Fix.** Only a loader's first attempt to define each class is exempt. That also covers a loop on a class whose superclass is missing. The garbage of a lookup still counts toward no memory limit.

**Cost.** Loading a class of the JDK or of the API counts toward the timeout, as in 0.6.0, unless the call defines a class of its jars in the same tick.

**Test.** `InstrumentingClassLoaderTest.exemptsOnlyTheFirstDefinitionOfAClassFromTheTimeout`.
