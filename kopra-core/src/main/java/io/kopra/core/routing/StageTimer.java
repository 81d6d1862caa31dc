package io.kopra.core.routing;

import java.time.Duration;
import java.util.EnumMap;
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
    private CallStage stage = CallStage.LOADING_GROUP;
    private long stageStartNanos;
    private @Nullable Map<CallStage, Long> nanosByStage;

    StageTimer(long nowNanos) {
        startNanos = nowNanos;
        stageStartNanos = nowNanos;
    }

    void enterStage(CallStage nextStage, long nowNanos) {
        if (nowNanos - stageStartNanos >= MIN_RECORDED_NANOS) {
            nanosByStage = nanosByStage == null ? new EnumMap<>(CallStage.class) : nanosByStage;
            nanosByStage.merge(stage, nowNanos - stageStartNanos, Long::sum);
        }
        stage = nextStage;
        stageStartNanos = nowNanos;
    }

    long getElapsedNanos(long nowNanos) {
        return nowNanos - startNanos;
    }

    /** Ends the current stage, and returns the times as {@code total_ms=610, evaluating_ms=570, replicating_ms=40}. */
    String formatTimes(long nowNanos) {
        enterStage(stage, nowNanos);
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
