package io.kopra.core.scrub;

import io.kopra.api.StreamedValue;
import io.kopra.core.environment.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The time by which uploads expire at this node. It follows a forward step of the wall clock only after the node has run for
 * {@link StreamedValue#UPLOAD_TIMEOUT}, counted across restarts, so no step shortens an upload that this node has dated.
 */
final class UploadClock {
    static final Duration SAMPLE_INTERVAL = Duration.ofMinutes(15);

    /** The last sample's interval is in progress, so the others cover the timeout. */
    private static final int SAMPLE_COUNT = (int) StreamedValue.UPLOAD_TIMEOUT.dividedBy(SAMPLE_INTERVAL) + 1;

    private final Clock clock;

    /** The lowest wall time in each interval of running time, oldest first. */
    private final List<Long> sampleMillis;

    private long nextSampleNanos;

    /** Without {@code storedSampleMillis}, it assumes that the wall clock has had no step. */
    UploadClock(Clock clock, List<Long> storedSampleMillis) {
        this.clock = clock;
        sampleMillis = new ArrayList<>(storedSampleMillis);
        while (sampleMillis.size() < SAMPLE_COUNT) {
            sampleMillis.addFirst(clock.getWallMillis() - sampleMillis.size() * SAMPLE_INTERVAL.toMillis());
        }
        nextSampleNanos = clock.getMonotonicNanos() + SAMPLE_INTERVAL.toNanos();
    }

    /** Returns whether {@link #getSampleMillis} has changed. Called once per tick. */
    boolean updateSamples() {
        long wallMillis = clock.getWallMillis();
        if (clock.getMonotonicNanos() - nextSampleNanos >= 0) {
            nextSampleNanos = clock.getMonotonicNanos() + SAMPLE_INTERVAL.toNanos();
            sampleMillis.removeFirst();
        } else if (wallMillis < sampleMillis.getLast()) {
            sampleMillis.removeLast();
        } else {
            return false;
        }
        sampleMillis.addLast(wallMillis);
        return true;
    }

    List<Long> getSampleMillis() {
        return List.copyOf(sampleMillis);
    }

    long computeMillis() {
        return Math.min(clock.getWallMillis(), Collections.min(sampleMillis) + StreamedValue.UPLOAD_TIMEOUT.toMillis());
    }
}
