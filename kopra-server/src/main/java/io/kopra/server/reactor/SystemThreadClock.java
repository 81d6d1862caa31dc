package io.kopra.server.reactor;

import io.kopra.core.environment.ThreadClock;
import io.kopra.storage.DiskStorage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/** Reads a platform thread's CPU time, state and stack from the JVM, and its kernel state from {@code statFile}. */
public record SystemThreadClock(Thread thread, Path statFile, ClassLoadingActivity classLoading)
        implements ThreadClock {
    private static final ThreadLocal<SystemThreadClock> CURRENT_CLOCK =
            ThreadLocal.withInitial(SystemThreadClock::createCurrentClock);
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    /** The classes of the store, of the link to a child process, of class loading and of call site linkage, by the start of their names. */
    private static final List<String> NODE_CLASS_PREFIXES = List.of(
            DiskStorage.class.getPackageName() + ".",
            "io.kopra.server.procedure.IsolatedRunner",
            "io.kopra.server.procedure.CallConnection",
            ClassLoader.class.getName(),
            "java.lang.invoke.MethodHandleNatives");

    public static SystemThreadClock getCurrentClock() {
        return CURRENT_CLOCK.get();
    }

    private static SystemThreadClock createCurrentClock() {
        try {
            return new SystemThreadClock(
                    Thread.currentThread(),
                    Path.of("/proc/thread-self/stat").toRealPath(),
                    ClassLoadingActivity.getCurrentActivity());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public long getCpuNanos() {
        return THREADS.getThreadCpuTime(thread.threadId());
    }

    @Override
    public boolean isBlockedByJob() {
        ThreadInfo info = THREADS.getThreadInfo(thread.threadId());
        // To the JVM, a blocking system call looks like a computation in native code.
        boolean isBlocked = info != null
                && (info.getThreadState() != Thread.State.RUNNABLE || (info.isInNative() && isSleepingInKernel()));
        // The stack of a thread that runs Java code could be read only once that thread has a processor.
        return isBlocked
                && !ClassLoadingActivity.isAnyThreadLoading()
                && Arrays.stream(thread.getStackTrace()).noneMatch(SystemThreadClock::isNodeFrame);
    }

    @Override
    public long getLoadedClassCount() {
        return classLoading.getClassCount();
    }

    @Override
    public boolean isLoadingClass() {
        return classLoading.isLoading();
    }

    private boolean isSleepingInKernel() {
        try {
            // The state follows the thread's name, which is in parentheses.
            String stat = Files.readString(statFile, StandardCharsets.ISO_8859_1);
            return stat.charAt(stat.lastIndexOf(')') + 2) != 'R';
        } catch (IOException _) {
            // The thread has ended, or the node has no free descriptor. Neither is the job's time.
            return false;
        }
    }

    private static boolean isNodeFrame(StackTraceElement frame) {
        return NODE_CLASS_PREFIXES.stream().anyMatch(frame.getClassName()::startsWith);
    }
}
