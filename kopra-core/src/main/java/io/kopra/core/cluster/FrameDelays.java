package io.kopra.core.cluster;

import com.google.common.primitives.Longs;
import io.kopra.core.runtime.Intervals;
import java.util.Arrays;

/**
 * Measures how much longer each frame of one peer took than the fastest recent one. That covers retransmissions and the
 * wait for this node's event loop, and needs no synchronized clocks.
 */
final class FrameDelays {
    /** Fewer than the late ticks that make a node slow, so that a step of either clock cannot. */
    private static final int BASELINE_TICKS = LoadMonitor.MIN_SLOW_TICKS - 3;

    private static final long NO_SAMPLE = Long.MAX_VALUE / 2;

    private final DelayCounter delays;
    private final long driftNanosPerTick;

    /** For each recent tick, the lowest arrival time less send time. */
    private final long[] minOffsetsNanos = new long[BASELINE_TICKS];

    private int tickIndex;
    private long baselineNanos = NO_SAMPLE;

    FrameDelays(Intervals intervals) {
        delays = new DelayCounter(LoadMonitor.MAX_DELAY_NANOS);
        driftNanosPerTick = intervals.getTickNanos() - intervals.subtractDriftMargin(intervals.getTickNanos());
        Arrays.fill(minOffsetsNanos, NO_SAMPLE);
    }

    /** Returns the frame's delay. */
    long recordFrame(long sentNanos, long arrivalNanos) {
        long offsetNanos = arrivalNanos - sentNanos;
        minOffsetsNanos[tickIndex] = Math.min(minOffsetsNanos[tickIndex], offsetNanos);
        baselineNanos = Math.min(baselineNanos, offsetNanos);
        delays.recordDelay(offsetNanos - baselineNanos);
        return offsetNanos - baselineNanos;
    }

    /** Returns whether the frames of this tick were late. */
    boolean finishTick() {
        tickIndex = (tickIndex + 1) % BASELINE_TICKS;
        Arrays.setAll(
                minOffsetsNanos, index -> index == tickIndex ? NO_SAMPLE : minOffsetsNanos[index] + driftNanosPerTick);
        baselineNanos = Longs.min(minOffsetsNanos);
        return delays.finishTick();
    }
}
