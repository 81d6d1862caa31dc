package io.kopra.verify.simulation.cluster;

import io.kopra.core.environment.Clock;
import io.kopra.core.environment.ThreadClock;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The clocks of one machine, as functions of the true time. */
public final class SimulatedClock implements Clock {
    /** The wall time at which every run starts. */
    public static final long START_WALL_MILLIS = 1_800_000_000_000L;

    private static final long MAX_ORIGIN_NANOS = 1L << 50;

    /** The clock showed {@code monotonicNanos} while it should have advanced by {@code missedNanos}. */
    private record Stop(long monotonicNanos, long missedNanos) {}

    private final Scheduler scheduler;
    private final List<Double> rateFactors = new ArrayList<>();
    private final List<Stop> stops = new ArrayList<>();
    private double rateFactor = 1;
    private boolean hasHadFault;
    private long anchorTrueNanos;
    private long anchorMonotonicNanos = 1;
    private double rate = 1;
    private long wallOffsetMillis;

    SimulatedClock(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    @Override
    public long getMonotonicNanos() {
        return anchorMonotonicNanos + (long) ((scheduler.getNowNanos() - anchorTrueNanos) * rate * rateFactor);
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

    /** Multiplies the rate by {@code factor} until the returned action runs. Of overlapping factors, the lowest counts. */
    public Runnable addRateFactor(double factor) {
        hasHadFault = true;
        rateFactors.add(factor);
        updateRateFactor();
        return () -> {
            rateFactors.remove(factor);
            updateRateFactor();
        };
    }

    private void updateRateFactor() {
        setAnchor(getMonotonicNanos());
        rateFactor = rateFactors.isEmpty() ? 1 : Collections.min(rateFactors);
    }

    public boolean hasHadFault() {
        return hasHadFault;
    }

    /** Returns the time that the clock would show if it had not stopped since it showed {@code startNanos}. */
    public long computeUnstoppedNanos(long startNanos) {
        long missedNanos = getCurrentStopNanos();
        for (Stop stop : stops) {
            missedNanos += stop.monotonicNanos() >= startNanos ? stop.missedNanos() : 0;
        }
        return getMonotonicNanos() + missedNanos;
    }

    private long getCurrentStopNanos() {
        return rateFactor == 0 ? (long) ((scheduler.getNowNanos() - anchorTrueNanos) * rate) : 0;
    }

    public void stepWallClock(long deltaMillis) {
        wallOffsetMillis += deltaMillis;
    }

    /** Monotonic times of different processes are unrelated; a small origin resembles a fresh boot. */
    void drawOrigin(SeededRandom random) {
        setAnchor(random.drawLogUniform(1, MAX_ORIGIN_NANOS));
        stops.clear();
    }

    /** Returns the true time until this clock shows {@code monotonicNanos}, at its present rate. */
    long computeDelayNanos(long monotonicNanos) {
        return (long) Math.ceil((monotonicNanos - getMonotonicNanos()) / (rate * rateFactor));
    }

    private void setAnchor(long monotonicNanos) {
        if (rateFactor == 0) {
            stops.add(new Stop(anchorMonotonicNanos, getCurrentStopNanos()));
        }
        anchorMonotonicNanos = monotonicNanos;
        anchorTrueNanos = scheduler.getNowNanos();
    }
}
