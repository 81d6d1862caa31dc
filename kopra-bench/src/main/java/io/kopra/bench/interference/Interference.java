package io.kopra.bench.interference;

import com.google.common.base.Throwables;
import io.kopra.api.KopraException;
import io.kopra.bench.measure.Findings;
import io.kopra.bench.report.InterferenceReport;
import io.kopra.client.ClientConfig;
import io.kopra.client.KopraClient;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Keeps heavy requests of one kind in flight, through a client of its own. Its groups are at home in that client's site. */
public final class Interference implements AutoCloseable {
    private static final long MIN_SLEEP_NANOS = 1_000_000;

    private final InterferenceKind kind;
    private final HeavyRequests requests;
    private final List<String> groupIds;
    private final ExecutorService threads;
    private final LongAdder completedCount = new LongAdder();
    private final LongAdder failedCount = new LongAdder();
    private long startNanos;

    public Interference(InterferenceKind kind, ClientConfig config, String groupPrefix, Findings findings) {
        this.kind = kind;
        threads = kind == InterferenceKind.SMALL_WRITES
                ? Executors.newVirtualThreadPerTaskExecutor()
                : Executors.newCachedThreadPool();
        requests = new HeavyRequests(new KopraClient(config), findings);
        groupIds = IntStream.range(0, kind.groupCount)
                .mapToObj(index -> groupPrefix + kind + "-" + index)
                .toList();
    }

    /** Throws {@link KopraException} if a group cannot be loaded. */
    public void loadGroups() throws InterruptedException {
        Consumer<String> loader = requests.createLoader(kind);
        for (Future<?> load : threads.invokeAll(groupIds.stream()
                .map(groupId -> Executors.callable(() -> loader.accept(groupId)))
                .toList())) {
            try {
                load.get();
            } catch (ExecutionException e) {
                Throwables.throwIfUnchecked(Objects.requireNonNull(e.getCause()));
                throw new IllegalStateException(e);
            }
        }
    }

    /** Starts {@code ratePerSecond} requests a second if that is positive, and otherwise a closed loop. */
    public void startRequests(int ratePerSecond) {
        Consumer<String> request = requests.createRequest(kind);
        startNanos = System.nanoTime();
        if (ratePerSecond > 0) {
            Thread.ofPlatform().daemon().start(() -> startAtRate(request, ratePerSecond));
            return;
        }
        for (int index = 0; index < kind.concurrency; index++) {
            String groupId = groupIds.get(index % groupIds.size());
            threads.execute(() -> repeatRequest(request, groupId));
        }
    }

    /** Returns when the requests in flight have ended. */
    public InterferenceReport stopRequests() {
        double completedPerSecond = completedCount.sum() * 1e9 / (System.nanoTime() - startNanos);
        threads.close();
        return new InterferenceReport(kind.toString(), completedPerSecond, failedCount.sum());
    }

    private void startAtRate(Consumer<String> request, int ratePerSecond) {
        try {
            for (long index = 0; ; index++) {
                long delayNanos = startNanos + (long) (index * 1e9 / ratePerSecond) - System.nanoTime();
                if (delayNanos > 0) {
                    LockSupport.parkNanos(Math.max(delayNanos, MIN_SLEEP_NANOS));
                }
                String groupId = groupIds.get((int) (index % groupIds.size()));
                threads.execute(() -> runRequest(request, groupId));
            }
        } catch (RejectedExecutionException _) {
            // The requests have been stopped.
        }
    }

    private void repeatRequest(Consumer<String> request, String groupId) {
        while (!threads.isShutdown()) {
            runRequest(request, groupId);
        }
    }

    private void runRequest(Consumer<String> request, String groupId) {
        try {
            request.accept(groupId);
            completedCount.increment();
        } catch (KopraException _) {
            failedCount.increment();
        }
    }

    @Override
    public void close() {
        threads.shutdown();
        requests.client().close();
        threads.close();
    }
}
