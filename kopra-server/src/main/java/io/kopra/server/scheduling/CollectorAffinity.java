package io.kopra.server.scheduling;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.primitives.Ints;
import io.kopra.core.model.InvariantViolationError;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.math.BigInteger;
import java.util.stream.IntStream;

/** Gives each thread of a garbage collection its own CPU. Linux often wakes two on one CPU, which doubles the pause (journal/short-collections.md). */
final class CollectorAffinity {
    private static final String THREAD_NAME_PREFIX = "GC Thread#";
    private static final MethodHandle SET_AFFINITY = ProcessThreads.findFunction(
            "sched_setaffinity", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS));

    private CollectorAffinity() {}

    /** Does nothing if the JVM counts only some of the allowed CPUs as its own, since other nodes or containers then share them. */
    static void pinThreads() {
        BigInteger allowedCpus = ProcessThreads.readAllowedCpus();
        int[] cpus = IntStream.range(0, allowedCpus.bitLength())
                .filter(allowedCpus::testBit)
                .toArray();
        if (cpus.length != Runtime.getRuntime().availableProcessors()) {
            return;
        }
        for (int threadId : ProcessThreads.listThreadIds()) {
            String name = ProcessThreads.readName(threadId);
            Integer index = name.startsWith(THREAD_NAME_PREFIX)
                    ? Ints.tryParse(name.substring(THREAD_NAME_PREFIX.length()))
                    : null;
            if (index != null) {
                pinThread(threadId, cpus[Math.floorMod(index, cpus.length)]);
            }
        }
    }

    /** If the kernel refuses, the thread keeps its affinity. */
    static void pinThread(int threadId, int cpu) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment mask = arena.allocate(JAVA_LONG, cpu / Long.SIZE + 1L);
            mask.setAtIndex(JAVA_LONG, cpu / Long.SIZE, 1L << (cpu % Long.SIZE));
            int _ = (int) SET_AFFINITY.invokeExact(threadId, mask.byteSize(), mask);
        } catch (Throwable e) {
            throw new InvariantViolationError("Cannot call sched_setaffinity", e);
        }
    }
}
