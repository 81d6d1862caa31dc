# redeployed_jar_meets_wrapped_mbean

The remainder of [redeployed_jar_meets_old_registrations](redeployed_jar_meets_old_registrations.md). The finder was not recorded.

**How it showed.** A jar registered a `StandardMBean`. On a real node, the first call of its second deployment failed with `ExceptionInInitializerError`.

**Cause.** The node asked the MBean server for each MBean's class loader, and that of a wrapper is the JDK's.

**Fix.** `MBeanRegistrations` listens for registrations, and records the jar whose code is on the stack. That covers every kind of wrapper. The second deployment then runs in a child process, and its call commits.

**Cost.** One stack walk for each registration.

**Test.** The case `register-wrapped-mbean` of `CallIsolationTest.runsAVersionInAChildProcessWhileTheJdkHasAnObjectOfAnother`.
