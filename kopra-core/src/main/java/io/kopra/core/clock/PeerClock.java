package io.kopra.core.clock;

import io.kopra.core.proto.Frame;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * What this node knows of one member's clock. <i>Peer time</i> is that clock, shifted at each of the member's restarts so
 * that it continues from its last known value. It never advances faster than the member's clock.
 */
final class PeerClock {
    /** Dropping a sample only shortens a measurement. */
    private static final int MAX_SAMPLES = 512;

    /** With this spacing, the older samples reach back twice as far as the longest lease, at any rate of probes. */
    private static final long OLD_SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** By the lease time at which a probe left this node: an upper bound of the peer time at that moment. */
    private final NavigableMap<Long, Long> samples = new TreeMap<>();

    /** Some of the samples that have left {@link #samples}. */
    private final NavigableMap<Long, Long> oldSamples = new TreeMap<>();

    private int incarnation;
    private long runId;
    private long offsetNanos;
    /** A lower bound of the present peer time. */
    private long latestNanos;

    /** Takes the timestamp of {@code frame}, and returns whether the frame is the first of a new process. */
    boolean recordFrame(Frame frame) {
        boolean isNewRun = !isFromLatestRun(frame);
        if (isNewRun) {
            if (frame.getSenderIncarnation() < incarnation) {
                // The member's disk was rolled back, or the frame is late. In that case the next shift is inside the
                // latest run, and no earlier sample would bound it.
                samples.clear();
                oldSamples.clear();
            }
            incarnation = frame.getSenderIncarnation();
            runId = frame.getSenderRunId();
            offsetNanos = latestNanos - frame.getSentNanos();
        }
        latestNanos = Math.max(latestNanos, convertToPeerTime(frame, frame.getSentNanos()));
        return isNewRun;
    }

    boolean isFromLatestRun(Frame frame) {
        return frame.getSenderIncarnation() == incarnation && frame.getSenderRunId() == runId;
    }

    /** Returns a lower bound of the peer time at which the sender of {@code frame} read {@code leaseNanos}. */
    long convertToPeerTime(Frame frame, long leaseNanos) {
        return isFromLatestRun(frame) ? leaseNanos + offsetNanos : 0;
    }

    long getLatestNanos() {
        return latestNanos;
    }

    /** Called after {@link #recordFrame} for the frame that carried the reply. */
    void recordProbeReply(long probeSentNanos) {
        samples.merge(probeSentNanos, latestNanos, Math::max);
        if (samples.size() > MAX_SAMPLES) {
            Map.Entry<Long, Long> oldest = samples.pollFirstEntry();
            if (oldSamples.isEmpty() || oldest.getKey() - oldSamples.lastKey() >= OLD_SAMPLE_INTERVAL_NANOS) {
                oldSamples.put(oldest.getKey(), oldest.getValue());
            }
            if (oldSamples.size() > MAX_SAMPLES) {
                oldSamples.pollFirstEntry();
            }
        }
    }

    /**
     * Returns a lower bound of the peer time from this node's lease time {@code startNanos} to {@code peerEndNanos}. A
     * probe with the same lease time does not count: on a stopped clock, it may have left long before.
     */
    long measureNanos(long startNanos, long peerEndNanos) {
        Map.Entry<Long, Long> oldSample = oldSamples.higherEntry(startNanos);
        Map.Entry<Long, Long> sample = oldSample == null ? samples.higherEntry(startNanos) : oldSample;
        return sample == null ? 0 : Math.max(0, peerEndNanos - sample.getValue());
    }
}
