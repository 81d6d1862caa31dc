package io.kopra.bench.workload;

import io.kopra.api.KeyRanges;
import io.kopra.api.KopraException;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.Scan;
import io.kopra.bench.ProgressListener;
import io.kopra.bench.ProgressListener.Step;
import io.kopra.bench.measure.Findings;
import io.kopra.client.KopraClient;
import io.kopra.client.ReadMode;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Loads or verifies many groups at once, each with blocking code on a virtual thread. */
public final class GroupSweeper {
    /** Of each request. The load saturates the cluster, and its latency does not matter. */
    static final Duration TIMEOUT = Duration.ofSeconds(60);

    private static final Duration OVERLOAD_BACKOFF = Duration.ofMillis(500);

    /** After this many unreadable groups, the rest are reported without waiting for their timeouts. */
    private static final int MAX_UNREADABLE_GROUPS = 100;

    private final int concurrency;
    private final ProgressListener listener;
    private final Findings findings;
    private final BooleanSupplier isStopRequested;
    private int loadedCount;

    public GroupSweeper(
            int concurrency, ProgressListener listener, Findings findings, BooleanSupplier isStopRequested) {
        this.concurrency = concurrency;
        this.listener = listener;
        this.findings = findings;
        this.isStopRequested = isStopRequested;
    }

    /** Calls {@code loadGroup} with each index. Throws its first exception; a stop request ends the load early. */
    void loadGroups(int groupCount, IntConsumer loadGroup) throws InterruptedException {
        loadedCount = runTasks(
                Step.LOAD, groupCount, isStopRequested, group -> retryWhileOverloaded(() -> loadGroup.accept(group)));
    }

    /** Calls {@code verifyGroup} with each index that was loaded, and records its exceptions as findings. */
    void verifyGroups(IntFunction<String> formatId, IntConsumer verifyGroup) throws InterruptedException {
        RuntimeException skipCause = new IllegalStateException("too many other groups were unreadable");
        runTasks(Step.VERIFY, loadedCount, () -> false, group -> {
            if (findings.getUnreadableGroupCount() >= MAX_UNREADABLE_GROUPS) {
                findings.reportUnreadableGroup(formatId.apply(group), skipCause);
                return;
            }
            try {
                retryWhileOverloaded(() -> verifyGroup.accept(group));
            } catch (KopraException exception) {
                findings.reportUnreadableGroup(formatId.apply(group), exception);
            } catch (RuntimeException exception) {
                findings.reportViolation(formatId.apply(group), "malformed rows: %s", exception);
            }
        });
    }

    /** Repeats {@code action} for up to {@link #TIMEOUT} while a saturated node refuses it, which commits nothing. */
    static void retryWhileOverloaded(Runnable action) {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        while (true) {
            try {
                action.run();
                return;
            } catch (KopraException | CompletionException exception) {
                Throwable cause = exception instanceof CompletionException ? exception.getCause() : exception;
                if (!(cause instanceof KopraException failure && failure.getCode() == ErrorCode.OVERLOADED)
                        || System.nanoTime() - deadlineNanos > 0) {
                    throw exception;
                }
                LockSupport.parkNanos(OVERLOAD_BACKOFF.toNanos());
            }
        }
    }

    /** Applies {@code function} to all current rows of a group. A group that fits in a page costs one request. */
    public static <T> T readAllRows(KopraClient client, String groupId, Function<Iterable<Row>, T> function) {
        QueryResult page = client.scanPage(groupId, Scan.getDefaultInstance(), ReadMode.CURRENT, TIMEOUT)
                .getResults(0);
        return page.getHasMore()
                ? client.runReadOnlyTransaction(
                        groupId,
                        ReadMode.CURRENT,
                        TIMEOUT,
                        transaction -> function.apply(transaction.iterateRows(KeyRanges.ALL_KEYS)))
                : function.apply(page.getRowsList());
    }

    /** Returns the number of tasks that ran, which are the first ones. */
    private int runTasks(Step step, int taskCount, BooleanSupplier isStopped, IntConsumer task)
            throws InterruptedException {
        AtomicLong nextIndex = new AtomicLong();
        LongAdder completedCount = new LongAdder();
        AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();
        int workerCount = Math.min(concurrency, taskCount);
        CountDownLatch runningWorkers = new CountDownLatch(workerCount);
        ConcurrencyLimit limit = new ConcurrencyLimit(workerCount);
        for (int worker = 0; worker < workerCount; worker++) {
            Thread.startVirtualThread(() -> {
                try {
                    BooleanSupplier runNextTask = () -> {
                        long index;
                        if (failure.get() != null
                                || isStopped.getAsBoolean()
                                || (index = nextIndex.getAndIncrement()) >= taskCount) {
                            return false;
                        }
                        task.accept((int) index);
                        completedCount.increment();
                        return true;
                    };
                    limit.repeatTask(runNextTask);
                } catch (RuntimeException exception) {
                    failure.compareAndSet(null, exception);
                } finally {
                    runningWorkers.countDown();
                }
            });
        }
        boolean isFinished = false;
        while (!isFinished) {
            isFinished = runningWorkers.await(1, TimeUnit.SECONDS);
            limit.adjustLimit();
            listener.onStepProgress(step, completedCount.sum(), taskCount);
        }
        RuntimeException exception = failure.get();
        if (exception != null) {
            throw exception;
        }
        if (completedCount.sum() < taskCount && !isStopped.getAsBoolean()) {
            throw new IllegalStateException(
                    "%s ended after %d of %d groups".formatted(step, completedCount.sum(), taskCount));
        }
        return completedCount.intValue();
    }
}
