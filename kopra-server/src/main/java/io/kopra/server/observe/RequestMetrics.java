package io.kopra.server.observe;

import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Request.OperationCase;
import io.kopra.api.proto.Response;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** Request latency by operation, and errors by code. Any thread may call it. */
public final class RequestMetrics {
    private static final Duration[] BUCKETS = LongStream.of(
                    1, 2, 5, 10, 25, 50, 75, 100, 150, 250, 500, 1_000, 2_500, 10_000)
            .mapToObj(Duration::ofMillis)
            .toArray(Duration[]::new);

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
            Timer timer = operation == OperationCase.READ ? readTimer : commitTimer;
            timer.record(System.nanoTime() - arrivalNanos, TimeUnit.NANOSECONDS);
        }
    }

    public void recordError(ErrorCode code) {
        Objects.requireNonNull(errorCounters.get(code)).increment();
    }

    private static Timer createTimer(MeterRegistry registry, String operation) {
        return Timer.builder("kopra.request.duration")
                .description("From the arrival of a request to its response")
                .tag("operation", operation)
                .serviceLevelObjectives(BUCKETS)
                .register(registry);
    }
}
