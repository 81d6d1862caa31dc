package io.kopra.core.catchup;

import io.kopra.core.environment.Clock;
import io.kopra.core.runtime.Intervals;
import io.kopra.core.runtime.Timers;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;

/**
 * The token bucket that a node's shard copies, snapshots and backups share. Its rate rises while they use all of it and
 * live traffic keeps its latency, and falls otherwise (journal/bulk-transfer.md). Sizes are before compression.
 */
public final class BulkPacer {
    /** Transfers get this rate however slow live traffic is, so that a rebuild ends. */
    static final double MIN_BYTES_PER_SECOND = 32e6;

    static final double INITIAL_BYTES_PER_SECOND = 64e6;

    /** After so many ticks without a transfer, the rate says little about the current load. */
    private static final int MAX_IDLE_TICKS = 150;

    /** For each tick until live traffic first slows down. The signal lags, so this step overshoots. */
    private static final double SLOW_START_INCREASE = 0.15;

    private static final double STEADY_INCREASE = 0.03;
    private static final double MIN_FACTOR = 0.85;

    /** A backup or a rebuild lasts for hours, so it may delay this many times fewer writes than a catch-up. */
    private static final double PRESSURE_WEIGHT = 2;

    private record Request(long byteCount, Runnable onGranted) {}

    private final Timers timers;
    private final Clock clock;
    private final Intervals intervals;
    private final BooleanSupplier isStoreBehind;
    private final ArrayDeque<Request> requests = new ArrayDeque<>();
    private double bytesPerSecond = INITIAL_BYTES_PER_SECOND;
    private double creditBytes;
    private long creditNanos;
    private boolean isScheduled;
    private boolean isInSlowStart = true;
    private int idleTickCount;

    // Of the current tick.
    private boolean hasReachedLimit;
    private long grantedBytes;

    /** Nothing is granted while {@code isStoreBehind}. */
    public BulkPacer(Timers timers, Clock clock, Intervals intervals, BooleanSupplier isStoreBehind) {
        this.timers = timers;
        this.clock = clock;
        this.intervals = intervals;
        this.isStoreBehind = isStoreBehind;
        creditNanos = clock.getMonotonicNanos();
    }

    /** Runs {@code onGranted} when a transfer may go on after {@code byteCount} bytes, possibly before returning. */
    public void acquireBytes(long byteCount, Runnable onGranted) {
        requests.add(new Request(byteCount, onGranted));
        if (!isScheduled) {
            grantRequests();
        }
    }

    private void grantRequests() {
        isScheduled = true;
        long nowNanos = clock.getMonotonicNanos();
        creditBytes =
                Math.min(computeBytes(intervals.getLingerNanos()), creditBytes + computeBytes(nowNanos - creditNanos));
        creditNanos = nowNanos;
        while (!requests.isEmpty() && creditBytes >= 0 && !isStoreBehind.getAsBoolean()) {
            Request request = requests.remove();
            creditBytes -= (double) request.byteCount();
            grantedBytes += request.byteCount();
            request.onGranted().run();
        }
        isScheduled = !requests.isEmpty();
        if (isScheduled) {
            hasReachedLimit |= creditBytes < 0;
            timers.scheduleAfter(intervals.getStepNanos(), this::grantRequests);
        }
    }

    /** Called once per tick, with {@link LiveLatency#pollPressure}. */
    public void updateRate(DoubleSupplier pressure) {
        if (grantedBytes == 0 && !hasReachedLimit) {
            if (++idleTickCount == MAX_IDLE_TICKS) {
                bytesPerSecond = INITIAL_BYTES_PER_SECOND;
                isInSlowStart = true;
            }
            return;
        }
        double headroom = 1 - PRESSURE_WEIGHT * pressure.getAsDouble();
        isInSlowStart &= headroom > 0;
        double factor = 1 + headroom * (isInSlowStart ? SLOW_START_INCREASE : STEADY_INCREASE);
        if (hasReachedLimit || factor < 1) {
            bytesPerSecond = Math.max(MIN_BYTES_PER_SECOND, bytesPerSecond * Math.max(MIN_FACTOR, factor));
        }
        idleTickCount = 0;
        hasReachedLimit = false;
        grantedBytes = 0;
    }

    private double computeBytes(long durationNanos) {
        return bytesPerSecond * durationNanos / 1e9;
    }
}
