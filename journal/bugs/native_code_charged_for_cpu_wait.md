# native_code_charged_for_cpu_wait

**Found by** an independent model testing procedures on two processors.

**Symptom.** Of 24 concurrent messages that each compress for a quarter of the timeout, 17 became dead letters.

**Cause.** `SystemThreadClock` took every thread in native code for blocked by choice, and so charged it wall time while it waited for a processor.

**Fix.** Such a thread is blocked only if the kernel does not have it in state `R`. Java does not expose a thread's kernel id, so each thread resolves
`/proc/thread-self` once. The child process and the worker pool's limit use the same clock.

"Blocked if it used no CPU time in the tick" would be wrong both ways: a starved thread would be charged, and one that polls a socket hardly at all.

**Cost.** One read of a file in `/proc` for each sample of a thread in native code.

**Test.** `SystemThreadClockTest.doesNotTakeAComputationInNativeCodeForAWait`, with a thread that spins in `pthread_spin_lock`.
