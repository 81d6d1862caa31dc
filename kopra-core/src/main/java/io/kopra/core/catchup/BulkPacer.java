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
    /** Shard copies and snapshots get this rate however slow live traffic is, because they restore redundancy. */
    static final double MIN_BYTES_PER_SECOND = 32e6;

    /** The minimum while only a backup runs. It copies 700 GB a day. */
    static final double MIN_BACKUP_BYTES_PER_SECOND = 8e6;

    static final double INITIAL_BYTES_PER_SECOND = 64e6;

    /** After so many ticks without a transfer, the rate says little about the current load. */
    private static final int MAX_IDLE_TICKS = 150;

    /** For each tick until live traffic first slows down. The signal lags, so this step overshoots. */
    private static final double SLOW_START_INCREASE = 0.15;

    private static final double STEADY_INCREASE = 0.03;
    private static final double MIN_FACTOR = 0.85;

    /** A rebuild lasts for hours, so it may delay this many times fewer writes than a catch-up. */
    private static final double PRESSURE_WEIGHT = 2;

    /** A backup may add this much to the fraction of late writes. */
    private static final double MAX_BACKUP_LATE_FRACTION = 0.01;

    /** Above this, a backup starts at its minimum rate, because its code may have yet to be compiled. */
    private static final double NEGLIGIBLE_LATE_FRACTION = 1e-4;

    private static final int MEAN_WINDOW_TICKS = 50;

    private record Request(long byteCount, boolean isReplicaTransfer, Runnable onGranted) {}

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
    private int idleTickCount = MAX_IDLE_TICKS;
    private double meanLateFraction;

    /** Unlike the baseline of {@link LiveLatency}, it cannot rise during a backup, so it has none of the backup's delays. */
    private double baselineLateFraction;

    // Of the current tick.
    private boolean hasReachedLimit;
    private boolean hasReplicaTransfer;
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
        hasReplicaTransfer = true;
        bytesPerSecond = Math.max(MIN_BYTES_PER_SECOND, bytesPerSecond);
        addRequest(new Request(byteCount, true, onGranted));
    }

    /** Like {@link #acquireBytes}, but the rate may fall to {@link #MIN_BACKUP_BYTES_PER_SECOND}. */
    public void acquireBackupBytes(long byteCount, Runnable onGranted) {
        if (idleTickCount >= MAX_IDLE_TICKS && !hasReplicaTransfer && meanLateFraction > NEGLIGIBLE_LATE_FRACTION) {
            bytesPerSecond = MIN_BACKUP_BYTES_PER_SECOND;
        }
        addRequest(new Request(byteCount, false, onGranted));
    }

    private void addRequest(Request request) {
        requests.add(request);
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

    /** Called once per tick, with {@link LiveLatency#pollPressure} and {@link LiveLatency#getLateFraction}. */
    public void updateRate(DoubleSupplier pressure, double lateFraction) {
        meanLateFraction += (lateFraction - meanLateFraction) / MEAN_WINDOW_TICKS;
        baselineLateFraction =
                idleTickCount >= MAX_IDLE_TICKS ? meanLateFraction : Math.min(baselineLateFraction, meanLateFraction);
        if (grantedBytes == 0 && !hasReachedLimit) {
            if (++idleTickCount == MAX_IDLE_TICKS) {
                bytesPerSecond = INITIAL_BYTES_PER_SECOND;
                isInSlowStart = true;
            }
            return;
        }
        double headroom = hasReplicaTransfer
                ? 1 - PRESSURE_WEIGHT * pressure.getAsDouble()
                : 1 - Math.max(0, lateFraction - baselineLateFraction) / MAX_BACKUP_LATE_FRACTION;
        isInSlowStart &= headroom > 0;
        double factor = 1 + headroom * (isInSlowStart ? SLOW_START_INCREASE : STEADY_INCREASE);
        if (hasReachedLimit || factor < 1) {
            double minRate = hasReplicaTransfer ? MIN_BYTES_PER_SECOND : MIN_BACKUP_BYTES_PER_SECOND;
            bytesPerSecond = Math.max(minRate, bytesPerSecond * Math.max(MIN_FACTOR, factor));
        }
        idleTickCount = 0;
        hasReachedLimit = false;
        hasReplicaTransfer = requests.stream().anyMatch(Request::isReplicaTransfer);
        grantedBytes = 0;
    }

    private double computeBytes(long durationNanos) {
        return bytesPerSecond * durationNanos / 1e9;
    }
}
