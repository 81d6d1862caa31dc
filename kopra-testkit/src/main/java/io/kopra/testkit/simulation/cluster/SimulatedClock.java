package io.kopra.testkit.simulation.cluster;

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

    /** The clock went from {@code startNanos} to {@code endNanos}, which is {@code missedNanos} too little. */
    private record Slowdown(long startNanos, long endNanos, long missedNanos) {
        long computeMissedNanosSince(long sinceNanos) {
            if (sinceNanos <= startNanos) {
                return missedNanos;
            }
            return sinceNanos >= endNanos
                    ? 0
                    : (long) ((double) missedNanos * (endNanos - sinceNanos) / (endNanos - startNanos));
        }
    }

    private final Scheduler scheduler;
    private final List<Double> rateFactors = new ArrayList<>();
    private final List<Slowdown> slowdowns = new ArrayList<>();
    private double rateFactor = 1;
    private boolean hasHadFault;
    private long anchorTrueNanos;
    private long anchorMonotonicNanos = 1;
    private double rate = 1;
    private long wallOffsetMillis;
    private long highestEarlierWallMillis;
    private long cpuNanos;

    SimulatedClock(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    @Override
    public long getMonotonicNanos() {
        return anchorMonotonicNanos + (long) ((scheduler.getNowNanos() - anchorTrueNanos) * rate * rateFactor);
    }

    @Override
    public long getWallMillis() {
        return computeTrueWallMillis(scheduler) + wallOffsetMillis;
    }

    public static long computeTrueWallMillis(Scheduler scheduler) {
        return START_WALL_MILLIS + TimeUnit.NANOSECONDS.toMillis(scheduler.getNowNanos());
    }

    /** A simulated job runs in one step, so the event loop never sees its worker at work. */
    @Override
    public ThreadClock getThreadClock() {
        return new ThreadClock() {
            @Override
            public long getCpuNanos() {
                return cpuNanos;
            }

            @Override
            public boolean isBlockedByJob() {
                return false;
            }
        };
    }

    /** Simulated work takes no CPU time, unless a test adds some. */
    public void addCpuTime(long nanos) {
        cpuNanos += nanos;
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

    /** Returns the time that the clock would show if it had not stopped or run slow since it showed {@code startNanos}. */
    public long computeCorrectedNanos(long startNanos) {
        long missedNanos = rateFactor < 1 ? createCurrentSlowdown().computeMissedNanosSince(startNanos) : 0;
        for (Slowdown slowdown : slowdowns) {
            missedNanos += slowdown.computeMissedNanosSince(startNanos);
        }
        return getMonotonicNanos() + missedNanos;
    }

    private Slowdown createCurrentSlowdown() {
        long missedNanos = (long) ((scheduler.getNowNanos() - anchorTrueNanos) * rate * (1 - rateFactor));
        return new Slowdown(anchorMonotonicNanos, getMonotonicNanos(), missedNanos);
    }

    /** Returns the highest time that the wall clock has shown. */
    public long getHighestWallMillis() {
        return Math.max(highestEarlierWallMillis, getWallMillis());
    }

    public void stepWallClock(long deltaMillis) {
        highestEarlierWallMillis = getHighestWallMillis();
        wallOffsetMillis += deltaMillis;
    }

    /** Monotonic times of different processes are unrelated; a small origin resembles a fresh boot. */
    void drawOrigin(SeededRandom random) {
        setAnchor(random.drawLogUniform(1, MAX_ORIGIN_NANOS));
        slowdowns.clear();
    }

    /** Returns the true time until this clock shows {@code monotonicNanos}, at its present rate. */
    long computeDelayNanos(long monotonicNanos) {
        return (long) Math.ceil((monotonicNanos - getMonotonicNanos()) / (rate * rateFactor));
    }

    private void setAnchor(long monotonicNanos) {
        if (rateFactor < 1) {
            slowdowns.add(createCurrentSlowdown());
        }
        anchorMonotonicNanos = monotonicNanos;
        anchorTrueNanos = scheduler.getNowNanos();
    }
}
