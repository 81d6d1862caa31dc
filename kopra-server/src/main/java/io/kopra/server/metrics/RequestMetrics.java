package io.kopra.server.metrics;

import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.Request.OperationCase;
import io.kopra.api.proto.Response;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;

/** Request latency by operation, and errors by code. Any thread may call it. */
public final class RequestMetrics {
    private static final Duration[] BUCKETS = LongStream.of(
                    1, 2, 5, 10, 25, 50, 75, 100, 150, 250, 500, 1_000, 2_500, 10_000)
            .mapToObj(Duration::ofMillis)
            .toArray(Duration[]::new);

    /** The errors that the cluster causes, rather than the request. */
    private static final Set<ErrorCode> FAILURE_CODES = EnumSet.of(
            ErrorCode.NO_MAJORITY,
            ErrorCode.UNAVAILABLE,
            ErrorCode.OVERLOADED,
            ErrorCode.DISK_FULL,
            ErrorCode.OUTCOME_UNKNOWN);

    // Finer than the timers, whose buckets are few because each is a Prometheus series.
    private final LatencyHistogram readLatencies = new LatencyHistogram();
    private final LatencyHistogram commitLatencies = new LatencyHistogram();
    private final AtomicLong failedRequestCount = new AtomicLong();
    private final Timer readTimer;
    private final Timer commitTimer;
    private final Map<ErrorCode, Counter> errorCounters = new EnumMap<>(ErrorCode.class);

    public RequestMetrics(MeterRegistry registry) {
        readTimer = createTimer(registry, "read");
        commitTimer = createTimer(registry, "commit");
        for (ErrorCode code : ErrorCode.values()) {
            errorCounters.put(code, registry.counter("kopra.request.errors", "code", code.name()));
        }
    }

    /** A watch's duration is not recorded: it is the time until the group changes. */
    public void recordResponse(OperationCase operation, Response response, long arrivalNanos) {
        if (response.hasError()) {
            recordError(response.getError().getCode());
        }
        if (operation == OperationCase.READ || operation == OperationCase.COMMIT) {
            long durationNanos = System.nanoTime() - arrivalNanos;
            boolean isRead = operation == OperationCase.READ;
            (isRead ? readTimer : commitTimer).record(durationNanos, TimeUnit.NANOSECONDS);
            if (!response.hasError()
                    || !FAILURE_CODES.contains(response.getError().getCode())) {
                (isRead ? readLatencies : commitLatencies).recordDuration(durationNanos);
            }
        }
    }

    /** Records {@code readCount} successful reads that arrived together. */
    public void recordReads(int readCount, long arrivalNanos) {
        long durationNanos = System.nanoTime() - arrivalNanos;
        for (int count = 0; count < readCount; count++) {
            readTimer.record(durationNanos, TimeUnit.NANOSECONDS);
            readLatencies.recordDuration(durationNanos);
        }
    }

    public void recordError(ErrorCode code) {
        Objects.requireNonNull(errorCounters.get(code)).increment();
        if (FAILURE_CODES.contains(code)) {
            failedRequestCount.incrementAndGet();
        }
    }

    public NodeStatus.Builder fillStatus(NodeStatus.Builder status) {
        return status.addAllReadLatencies(readLatencies.listBuckets())
                .addAllCommitLatencies(commitLatencies.listBuckets())
                .setFailedRequestCount(failedRequestCount.get());
    }

    private static Timer createTimer(MeterRegistry registry, String operation) {
        return Timer.builder("kopra.request.duration")
                .description("From the arrival of a request to its response")
                .tag("operation", operation)
                .serviceLevelObjectives(BUCKETS)
                .register(registry);
    }
}
