# reloaded_jar_fails_later_calls

**Found by** an independent model testing the fix of [stopped_call_fails_later_calls](stopped_call_fails_later_calls.md), which caused it. No release has it.

**How it showed.** A jar registered Bouncy Castle's security provider, or an MBean, in a static initializer. After one call had timed out, every call failed, and messages became dead letters.

**Cause.** The node loaded the jars again beside the first copy's registrations. The JDK kept the old provider, which did not recognize the new copy's classes, and refused the second MBean.

**Fix.** `ProcedureLoader` loads the jars again only after their last class loader has been garbage collected. Any object of the jar that the JDK holds keeps that loader reachable,
so the rule needs no list of registries. It also covers native libraries and a jar's own threads. Until then calls run in a child process, which has one copy, and `kopra status` says so.

**Rejected,** by reasoning.
- Repeating in a child each call that fails in a new copy. A procedure that catches the provider's exception would commit a wrong result, such as "invalid key".
- Never loading again. One stop for garbage would move every jar to the child until a restart.

**Not covered.** State in the JDK that refers to no class of the jar, such as a system property. A second deployment has [its own fix](redeployed_jar_meets_old_registrations.md).

**Cost.** Each discard forces a full garbage collection, and up to four if the loader stays reachable. Such a version stays in the child until the node restarts. There each read is a
round trip, and a timeout ends the process, whose other calls are repeated alone or get `OVERLOADED`.

**Test.** `CallIsolationTest.loadsAJarAgainOnlyAfterTheJdkHasReleasedItsObjects`.
