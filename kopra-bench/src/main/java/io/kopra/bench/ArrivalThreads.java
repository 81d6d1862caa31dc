package io.kopra.bench;

import io.kopra.bench.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.function.LongToDoubleFunction;
import java.util.random.RandomGenerator;

/**
 * The open loop: threads that start transactions on a schedule, whatever happens to the earlier ones. A thread that is
 * late starts its overdue transactions at once, and their latency includes the delay.
 */
final class ArrivalThreads {
    private static final long MAX_PARK_NANOS = 50_000_000;
    /** A thread whose arrivals are closer than this on average does not wake for each. Their latency includes the delay. */
    private static final long BUSY_PARK_NANOS = 200_000;

    private final Workload workload;
    private final long startNanos;
    private final LongToDoubleFunction rateFactor;
    private final List<FutureTask<Boolean>> tasks = new ArrayList<>();
    private volatile long endNanos;

    /** {@code rateFactor} returns the multiple of the rate at an arrival time. */
    ArrivalThreads(Workload workload, long startNanos, long endNanos, LongToDoubleFunction rateFactor) {
        this.rateFactor = rateFactor;
        this.workload = workload;
        this.startNanos = startNanos;
        this.endNanos = endNanos;
    }

    void startThreads(int threadCount, double ratePerSecond, SplittableRandom seeds) {
        for (int index = 0; index < threadCount; index++) {
            RandomGenerator random = seeds.split();
            FutureTask<Boolean> task = new FutureTask<>(() -> runArrivals(random, ratePerSecond / threadCount), true);
            tasks.add(task);
            Thread.ofPlatform().name("bench-arrivals-" + index).daemon().start(task);
        }
    }

    /** Waits until every arrival before {@code newEndNanos} has started. */
    void stopAt(long newEndNanos) throws InterruptedException {
        endNanos = newEndNanos;
        for (FutureTask<Boolean> task : tasks) {
            try {
                task.get();
            } catch (ExecutionException exception) {
                throw new IllegalStateException("An arrival thread failed", exception);
            }
        }
    }

    private void runArrivals(RandomGenerator random, double ratePerSecond) {
        LongConsumer source = workload.createSource(random, ratePerSecond);
        long minParkNanos = 1e9 / ratePerSecond < BUSY_PARK_NANOS ? BUSY_PARK_NANOS : 0;
        long arrivalNanos = startNanos;
        while (arrivalNanos - endNanos < 0) {
            long delayNanos = arrivalNanos - System.nanoTime();
            if (delayNanos > 0) {
                LockSupport.parkNanos(Math.clamp(delayNanos, minParkNanos, MAX_PARK_NANOS));
            } else {
                source.accept(arrivalNanos);
                arrivalNanos += Math.round(
                        workload.drawArrivalGap(random) * 1e9 / ratePerSecond / rateFactor.applyAsDouble(arrivalNanos));
            }
        }
    }
}
