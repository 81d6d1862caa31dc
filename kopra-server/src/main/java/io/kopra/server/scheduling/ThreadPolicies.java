package io.kopra.server.scheduling;

import static io.kopra.server.scheduling.ProcessThreads.findFunction;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.kopra.core.model.InvariantViolationError;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/** Switches this process's background threads between {@code SCHED_OTHER} and {@code SCHED_IDLE}. One thread uses it. */
final class ThreadPolicies {
    static final int SCHED_OTHER = 0;
    static final int SCHED_IDLE = 5;
    static final int CURRENT_THREAD = 0;

    /** The kernel keeps the first 15 characters of a name. */
    static final Pattern BACKGROUND_NAMES = Pattern.compile("kopra-checkpoin|kopra-store-app|rocksdb:|C2 Compiler");

    private static final MethodHandle SET_SCHEDULER =
            findFunction("sched_setscheduler", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS));
    private static final MethodHandle GET_SCHEDULER =
            findFunction("sched_getscheduler", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    private static final MemorySegment ZERO_PRIORITY = Arena.global().allocate(JAVA_INT);

    private final Pattern backgroundNames;
    private Map<Integer, Boolean> isBackgroundByThreadId = Map.of();
    private int backgroundPolicy = SCHED_OTHER;

    ThreadPolicies(Pattern backgroundNames) {
        this.backgroundNames = backgroundNames;
    }

    /** Returns whether a thread can leave {@code SCHED_IDLE} again, which needs {@code CAP_SYS_NICE} or an {@code RLIMIT_NICE} of 20. */
    static boolean canRestorePolicy() {
        return CompletableFuture.supplyAsync(
                        () -> getPolicy(CURRENT_THREAD) == SCHED_OTHER
                                && trySetPolicy(CURRENT_THREAD, SCHED_IDLE)
                                && trySetPolicy(CURRENT_THREAD, SCHED_OTHER),
                        Thread.ofPlatform().daemon()::start)
                .join();
    }

    /** Also corrects the threads that have started since the previous call, since they inherit their creator's policy. */
    void setBackgroundPolicy(int policy) {
        List<Integer> threadIds = ProcessThreads.listThreadIds();
        Map<Integer, Boolean> currentThreads = new HashMap<>();
        // Without a free file descriptor, the known threads must still get their priority back.
        for (int threadId : threadIds.isEmpty() ? isBackgroundByThreadId.keySet() : threadIds) {
            Boolean wasBackground = isBackgroundByThreadId.get(threadId);
            boolean isBackground = wasBackground == null
                    ? backgroundNames.matcher(ProcessThreads.readName(threadId)).lookingAt()
                    : wasBackground;
            if (wasBackground == null || (isBackground && policy != backgroundPolicy)) {
                boolean _ = trySetPolicy(threadId, isBackground ? policy : SCHED_OTHER);
            }
            currentThreads.put(threadId, isBackground);
        }
        isBackgroundByThreadId = currentThreads;
        backgroundPolicy = policy;
    }

    static int getPolicy(int threadId) {
        try {
            return (int) GET_SCHEDULER.invokeExact(threadId);
        } catch (Throwable e) {
            throw new InvariantViolationError("Cannot call sched_getscheduler", e);
        }
    }

    private static boolean trySetPolicy(int threadId, int policy) {
        try {
            return (int) SET_SCHEDULER.invokeExact(threadId, policy, ZERO_PRIORITY) == 0;
        } catch (Throwable e) {
            throw new InvariantViolationError("Cannot call sched_setscheduler", e);
        }
    }
}
