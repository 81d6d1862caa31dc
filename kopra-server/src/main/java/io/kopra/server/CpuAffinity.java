package io.kopra.server;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.kopra.core.InvariantViolationError;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** The CPUs on which Linux may run a thread. */
public final class CpuAffinity {
    /** The most CPUs that a Linux kernel supports. */
    public static final int MAX_CPU_COUNT = 8192;

    private static final int CALLING_THREAD = 0;
    private static final MethodHandle GET_AFFINITY = linkFunction("sched_getaffinity");
    private static final MethodHandle SET_AFFINITY = linkFunction("sched_setaffinity");

    private CpuAffinity() {}

    /** Returns the CPUs of the calling thread, in ascending order. */
    public static List<Integer> listAllowedCpus() {
        long[] mask = new long[MAX_CPU_COUNT / Long.SIZE];
        if (!callFunction(GET_AFFINITY, CALLING_THREAD, mask)) {
            throw new InvariantViolationError("sched_getaffinity failed");
        }
        return BitSet.valueOf(mask).stream().boxed().toList();
    }

    /** Has no effect if the thread has ended, or if the process may use none of {@code cpus}. */
    static void restrictThread(int threadId, List<Integer> cpus) {
        BitSet mask = new BitSet();
        cpus.forEach(mask::set);
        boolean _ = callFunction(SET_AFFINITY, threadId, Arrays.copyOf(mask.toLongArray(), MAX_CPU_COUNT / Long.SIZE));
    }

    private static boolean callFunction(MethodHandle function, int threadId, long[] mask) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment nativeMask = arena.allocateFrom(JAVA_LONG, mask);
            int status = (int) function.invokeExact(threadId, nativeMask.byteSize(), nativeMask);
            MemorySegment.ofArray(mask).copyFrom(nativeMask);
            return status == 0;
        } catch (Throwable e) {
            throw new InvariantViolationError("Cannot call the C library for the affinity of thread " + threadId, e);
        }
    }

    private static MethodHandle linkFunction(String name) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name),
                FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS));
    }
}
