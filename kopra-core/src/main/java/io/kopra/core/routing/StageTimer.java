package io.kopra.core.routing;

import io.kopra.core.runtime.StageHistogram;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Divides the time of one call among its stages. */
final class StageTimer {
    /** Shorter stays are left out, so that a typical call allocates no map. */
    private static final long MIN_RECORDED_NANOS = Duration.ofMillis(10).toNanos();

    private final long startNanos;
    private final List<StageHistogram> histograms;
    private CallStage stage = CallStage.LOADING_GROUP;
    private long stageStartNanos;
    private @Nullable Map<CallStage, Long> nanosByStage;

    /** {@code histograms} has one element for each stage, or none if the stays are not to be counted. */
    StageTimer(long nowNanos, List<StageHistogram> histograms) {
        this.histograms = histograms;
        startNanos = nowNanos;
        stageStartNanos = nowNanos;
    }

    private void recordLongStay(long nowNanos) {
        if (nowNanos - stageStartNanos >= MIN_RECORDED_NANOS) {
            nanosByStage = nanosByStage == null ? new EnumMap<>(CallStage.class) : nanosByStage;
            nanosByStage.merge(stage, nowNanos - stageStartNanos, Long::sum);
        }
    }

    void enterStage(CallStage nextStage, long nowNanos) {
        recordLongStay(nowNanos);
        countStay(nowNanos);
        stage = nextStage;
        stageStartNanos = nowNanos;
    }

    /** Adds the time in the current stage to its histogram. */
    @SuppressWarnings("EnumOrdinal")
    void countStay(long nowNanos) {
        if (!histograms.isEmpty()) {
            histograms.get(stage.ordinal()).recordDelay(nowNanos - stageStartNanos);
        }
    }

    long getElapsedNanos(long nowNanos) {
        return nowNanos - startNanos;
    }

    /** Ends the current stage, and returns the times as {@code total_ms=610, evaluating_ms=570, replicating_ms=40}. */
    String formatTimes(long nowNanos) {
        recordLongStay(nowNanos);
        StringJoiner times = new StringJoiner(", ").add(formatTime("total", getElapsedNanos(nowNanos)));
        if (nanosByStage != null) {
            nanosByStage.forEach((recordedStage, nanos) -> times.add(formatTime(recordedStage.name(), nanos)));
        }
        return times.toString();
    }

    private static String formatTime(String name, long nanos) {
        return name.toLowerCase(Locale.ROOT) + "_ms=" + TimeUnit.NANOSECONDS.toMillis(nanos);
    }
}
