package io.kopra.verify.simulation.cluster;

import io.kopra.core.environment.Clock;
import io.kopra.core.environment.ThreadClock;
import java.util.concurrent.TimeUnit;

/** The clocks of one machine, as functions of the true time. */
public final class SimulatedClock implements Clock {
    /** The wall time at which every run starts. */
    public static final long START_WALL_MILLIS = 1_800_000_000_000L;

    private static final long MAX_ORIGIN_NANOS = 1L << 50;

    private final Scheduler scheduler;
    private long anchorTrueNanos;
    private long anchorMonotonicNanos = 1;
    private double rate = 1;
    private long wallOffsetMillis;

    SimulatedClock(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    @Override
    public long getMonotonicNanos() {
        return anchorMonotonicNanos + (long) ((scheduler.getNowNanos() - anchorTrueNanos) * rate);
    }

    @Override
    public long getWallMillis() {
        return START_WALL_MILLIS + wallOffsetMillis + TimeUnit.NANOSECONDS.toMillis(scheduler.getNowNanos());
    }

    /** A simulated job runs in one step, so the event loop never sees its worker at work. */
    @Override
    public ThreadClock getThreadClock() {
        return new ThreadClock() {
            @Override
            public long getCpuNanos() {
                return 0;
            }

            @Override
            public boolean isBlockedByJob() {
                return false;
            }
        };
    }

    /** Sets the monotonic nanoseconds that pass in one true nanosecond. */
    public void setRate(double rate) {
        setAnchor(getMonotonicNanos());
        this.rate = rate;
    }

    public void stepWallClock(long deltaMillis) {
        wallOffsetMillis += deltaMillis;
    }

    /** Monotonic times of different processes are unrelated; a small origin resembles a fresh boot. */
    void drawOrigin(SeededRandom random) {
        setAnchor(random.drawLogUniform(1, MAX_ORIGIN_NANOS));
    }

    /** Returns the true time until this clock shows {@code monotonicNanos}, at its present rate. */
    long computeDelayNanos(long monotonicNanos) {
        return (long) Math.ceil((monotonicNanos - getMonotonicNanos()) / rate);
    }

    private void setAnchor(long monotonicNanos) {
        anchorMonotonicNanos = monotonicNanos;
        anchorTrueNanos = scheduler.getNowNanos();
    }
}
