package io.kopra.server.reactor;

import io.kopra.core.environment.ThreadClock;
import io.kopra.storage.DiskStorage;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.List;

/** Reads a platform thread's CPU time, state and stack from the JVM. */
public record SystemThreadClock(Thread thread) implements ThreadClock {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    /** The classes of the store, of the link to a child process, of class loading and of call site linkage, by the start of their names. */
    private static final List<String> NODE_CLASS_PREFIXES = List.of(
            DiskStorage.class.getPackageName() + ".",
            "io.kopra.server.procedure.IsolatedRunner",
            "io.kopra.server.procedure.CallConnection",
            ClassLoader.class.getName(),
            "java.lang.invoke.MethodHandleNatives");

    @Override
    public long getCpuNanos() {
        return THREADS.getThreadCpuTime(thread.threadId());
    }

    @Override
    public boolean isBlockedByJob() {
        ThreadInfo info = THREADS.getThreadInfo(thread.threadId());
        // A blocking system call shows as RUNNABLE in native code.
        boolean isBlocked = info != null && (info.getThreadState() != Thread.State.RUNNABLE || info.isInNative());
        // The stack of a thread that runs Java code could be read only once that thread has a processor.
        return isBlocked && Arrays.stream(thread.getStackTrace()).noneMatch(SystemThreadClock::isNodeFrame);
    }

    private static boolean isNodeFrame(StackTraceElement frame) {
        return NODE_CLASS_PREFIXES.stream().anyMatch(frame.getClassName()::startsWith);
    }
}
