package io.kopra.bench;

import java.lang.management.ManagementFactory;
import jdk.management.VirtualThreadSchedulerMXBean;

/**
 * Limits the JVM's carriers of virtual threads to what a rate of transactions needs, until it is closed. With one for each
 * processor, waking and parking them costs twice as much as the transactions (journal/load-generator.md).
 */
final class CarrierLimit implements AutoCloseable {
    /** Keeps a carrier about a third busy. */
    private static final double TRANSACTIONS_PER_SECOND_PER_CARRIER = 15_000;

    private final VirtualThreadSchedulerMXBean scheduler =
            ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
    private final int previousCount = scheduler.getParallelism();

    CarrierLimit(double ratePerSecond) {
        long neededCount = (long) Math.ceil(ratePerSecond / TRANSACTIONS_PER_SECOND_PER_CARRIER);
        scheduler.setParallelism(Math.clamp(neededCount, 1, previousCount));
    }

    @Override
    public void close() {
        scheduler.setParallelism(previousCount);
    }
}
