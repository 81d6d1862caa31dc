package io.kopra.client;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Measures the queue of a {@link RequestWindow}, and tells a burst from an overload. The queue of a failover or a pause shrinks
 * once the node answers, so none of it is refused. One that keeps growing would only time out, so it is then kept short, and new
 * requests beyond that are refused at once (journal/admission.md).
 */
final class Backlog {
    private static final long SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final long MIN_OVERLOAD_AGE_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** The fraction of its timeout that the first request has waited in any overload. */
    private static final double MIN_OVERLOAD_WAIT_FRACTION = 0.25;

    /** An overload ends after this time without a refusal. */
    private static final long RECOVERY_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** A pause in the refusals can end an overload early. Within this time of its end, {@link #REPEATED_DRAIN_NANOS} starts the next. */
    private static final long REPEAT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final long REPEATED_DRAIN_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A caller with no more concurrent calls is never refused, and so gets its whole timeout. */
    private static final int MIN_REFUSED_SIZE = 256;

    private final double earlierAnswersPerSecond;
    private long startNanos;
    private long sampleNanos;
    private int arrivalCount;
    private int answerCount;
    private double arrivalsPerSecond;
    private double answersPerSecond;
    private int maxSize;
    private boolean isOverloaded;
    private boolean hasBeenOverloaded;
    private long overloadEndNanos;

    /** {@code earlierAnswersPerSecond} is the rate before the window became limited. */
    Backlog(long nowNanos, double earlierAnswersPerSecond) {
        this.earlierAnswersPerSecond = earlierAnswersPerSecond;
        startNanos = nowNanos;
        sampleNanos = nowNanos;
    }

    /** Returns the backlog for the window's next limited period, which knows when the last overload ended. */
    Backlog createSuccessor(long nowNanos, double earlierAnswersPerSecond) {
        Backlog successor = new Backlog(nowNanos, earlierAnswersPerSecond);
        successor.hasBeenOverloaded = hasBeenOverloaded;
        successor.overloadEndNanos = overloadEndNanos;
        return successor;
    }

    void countArrival() {
        arrivalCount++;
    }

    void countAnswer() {
        answerCount++;
    }

    boolean isOverloaded() {
        return isOverloaded;
    }

    /** Takes over the overload of another queue for the same node. */
    void adoptOverload(Backlog other) {
        if (other.isOverloaded && !isOverloaded) {
            isOverloaded = true;
            hasBeenOverloaded = true;
            startNanos = other.startNanos;
            overloadEndNanos = other.overloadEndNanos;
        }
    }

    /** Returns the requests that reach the queue for each one that the node answers. */
    double computeDemandRatio() {
        return arrivalsPerSecond / Math.max(1, answersPerSecond);
    }

    /**
     * Called once per tick, with the numbers of waiting and of outstanding requests. Their sum is constant in a closed loop.
     *
     * @param firstDeadline that of the first waiting request, or null if {@code size} is 0
     */
    void recordSize(
            int size, int outstandingCount, @Nullable Deadline firstDeadline, long lastRefusalNanos, long nowNanos) {
        isOverloaded &= nowNanos - overloadEndNanos < 0;
        if (size == 0 && !isOverloaded && nowNanos - lastRefusalNanos > SAMPLE_NANOS) {
            startNanos = nowNanos;
            maxSize = 0;
        }
        long elapsedNanos = nowNanos - sampleNanos;
        if (elapsedNanos < SAMPLE_NANOS) {
            return;
        }
        arrivalsPerSecond = (arrivalsPerSecond + arrivalCount * 1e9 / elapsedNanos) / 2;
        answersPerSecond = (answersPerSecond + answerCount * 1e9 / elapsedNanos) / 2;
        sampleNanos = nowNanos;
        arrivalCount = 0;
        answerCount = 0;

        boolean isGrowing = size + outstandingCount > maxSize + maxSize / 20;
        // Without a refusal, the queue grows only because the window has yet to open.
        if (isGrowing
                && nowNanos - lastRefusalNanos <= elapsedNanos
                && nowNanos - startNanos >= MIN_OVERLOAD_AGE_NANOS
                && firstDeadline != null
                && exceedsMaxWait(firstDeadline, size + outstandingCount, nowNanos)) {
            isOverloaded = true;
            hasBeenOverloaded = true;
            overloadEndNanos = nowNanos + RECOVERY_NANOS;
        }
        maxSize = isGrowing ? size + outstandingCount : maxSize;
    }

    /**
     * Allows half of the timeout unless the demand has risen far above the node's earlier rate. Its present rate alone would mislead
     * while it recompiles its code, as when a site fails or returns (journal/outage-cost.md).
     */
    private boolean exceedsMaxWait(Deadline firstDeadline, int size, long nowNanos) {
        if (hasBeenOverloaded && nowNanos - overloadEndNanos < REPEAT_NANOS) {
            return estimateDrainNanos(size) >= REPEATED_DRAIN_NANOS;
        }
        long waitNanos = nowNanos - firstDeadline.startNanos();
        long drainNanos =
                Math.min(estimateDrainNanos(size), (long) (size * 1e9 / Math.max(1, earlierAnswersPerSecond)));
        return waitNanos >= MIN_OVERLOAD_WAIT_FRACTION * firstDeadline.timeoutNanos()
                && waitNanos + Math.max(waitNanos, drainNanos) >= firstDeadline.timeoutNanos();
    }

    /** Returns whether a request that waits among {@code size} others is too old to be worth serving in an overload. */
    boolean isStale(Deadline deadline, int size, long nowNanos) {
        return mayRefuse(deadline, size, nowNanos) && nowNanos - deadline.startNanos() >= deadline.timeoutNanos() / 12;
    }

    /** Returns whether a new request may wait behind {@code size} others. */
    boolean tryAdmitRequest(Deadline deadline, int size, long nowNanos) {
        if (!mayRefuse(deadline, size, nowNanos) || estimateDrainNanos(size) < deadline.timeoutNanos() / 40) {
            return true;
        }
        overloadEndNanos = nowNanos + RECOVERY_NANOS;
        return false;
    }

    /** A longer timeout outlasts a longer overload. */
    private boolean mayRefuse(Deadline deadline, int size, long nowNanos) {
        return isOverloaded && size >= MIN_REFUSED_SIZE && nowNanos - startNanos >= deadline.timeoutNanos() / 10 * 3;
    }

    private long estimateDrainNanos(int size) {
        return (long) (size * 1e9 / Math.max(1, answersPerSecond));
    }
}
