# exit_reference_ends_node

**Found by** an independent model reading the procedure loader; a real node then showed it.

**Symptom.** A procedure with `status.ifPresent(System::exit)` ended its node. The documents promise `PROCEDURE_FAILED`.

**Cause.** `InstrumentingClassLoader` replaced invoke instructions. A method reference has none: it is a method handle among the arguments
of an `invokedynamic`. A class with a method that the checks would take past 64 KiB was loaded unchanged, with all its exits.

**Fix.** Such an argument is replaced too. A class that is too large for the checks still has its exits replaced, which changes no size.
The first version rebuilt every `invokedynamic`. Only those with an exit are rebuilt now, so no other constant takes a round trip through its descriptor.

**Remains.** Reflection, and a handle that is looked up at run time. Those are what the child processes are for.

**Cost.** None.

**Tests.** `SupervisedProcedureTest.turnsAnExitIntoAnException`, whose two new cases end the test's JVM without the fix, and
`InstrumentingClassLoaderTest.replacesTheExitsOfAMethodThatTheChecksWouldMakeTooLarge`.
