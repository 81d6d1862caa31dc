# long_branch_fails_verification

**Found by** the model that fixed [exit_reference_ends_node](exit_reference_ends_node.md), while it read the options of the class file library.

**Symptom.** A valid procedure jar with a large method, as generated code has, stopped its node's start with a `VerifyError`.

**Cause.** The inserted checks took a branch past the 32 KiB that its offset reaches. By default the library then inverts the branch and adds a
`goto_w`. That needs a new stack map frame, and the loader keeps the original frames.

**Fix.** The library fails instead (`FAIL_ON_SHORT_JUMPS`), and the class is loaded without the checks, like one whose method would pass 64 KiB.
Computing the frames would need every class that the code names.

**Cost.** The loops and array allocations of such a class are not checked.

**Test.** `InstrumentingClassLoaderTest.loadsAMethodWhoseBranchTheChecksWouldMakeTooLong`.
