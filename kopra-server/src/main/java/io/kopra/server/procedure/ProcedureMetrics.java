package io.kopra.server.procedure;

import com.google.common.util.concurrent.RateLimiter;
import io.kopra.api.ProcedureRefusedException;
import io.kopra.api.proto.ErrorCode;
import io.kopra.core.execution.LargeJobException;
import io.kopra.core.transaction.IsolationRequiredException;
import io.kopra.core.transaction.ProcedureAbortedException;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.search.Search;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.logging.Level;
import java.util.logging.Logger;

/** Counts the calls of one procedure by outcome, and logs the stack traces of its failures. Thread-safe. */
final class ProcedureMetrics {
    private static final Logger LOGGER = Logger.getLogger(ProcedureMetrics.class.getPackageName());
    private static final int MAX_STACK_TRACES_PER_SECOND = 1;

    private enum Outcome {
        RETURNED,
        REFUSED,
        FAILED,
        CANCELLED,
        OVERLOADED,
        RESTARTED
    }

    private final String procedureName;
    private final MeterRegistry registry;
    private final Tags tags;
    private final Map<Outcome, Counter> callCounters = new EnumMap<>(Outcome.class);
    private final Counter elapsedSeconds;
    private final Counter isolatedCalls;
    private final RateLimiter stackTraceRate = RateLimiter.create(MAX_STACK_TRACES_PER_SECOND);

    ProcedureMetrics(String procedureName, MeterRegistry registry) {
        this.procedureName = procedureName;
        this.registry = registry;
        tags = Tags.of("procedure", procedureName);
        for (Outcome outcome : Outcome.values()) {
            callCounters.put(
                    outcome,
                    registry.counter(
                            "kopra.procedure.calls",
                            tags.and("outcome", outcome.name().toLowerCase(Locale.ROOT))));
        }
        elapsedSeconds = registry.counter("kopra.procedure.seconds", tags);
        isolatedCalls = registry.counter("kopra.procedure.isolated.calls", tags);
    }

    void registerRunningCalls(Supplier<Number> callCount) {
        Gauge.builder("kopra.procedure.running.calls", callCount).tags(tags).register(registry);
    }

    void registerQuarantine(BooleanSupplier isQuarantined) {
        Gauge.builder("kopra.procedure.quarantined", () -> isQuarantined.getAsBoolean() ? 1 : 0)
                .tags(tags)
                .register(registry);
    }

    /** A gauge refers to one version of the procedure, while all versions share the counters. */
    void removeGauges() {
        Search.in(registry).tags(tags).gauges().forEach(registry::remove);
    }

    void recordIsolatedCall() {
        isolatedCalls.increment();
    }

    void recordReturn(long durationNanos) {
        recordOutcome(Outcome.RETURNED, durationNanos);
    }

    void recordThrowable(Throwable failure, String groupId, long durationNanos) {
        Outcome outcome = switch (failure) {
            case ProcedureRefusedException _ -> Outcome.REFUSED;
            case LargeJobException _, IsolationRequiredException _ -> Outcome.RESTARTED;
            case ProcedureAbortedException abort ->
                abort.getError().getCode() == ErrorCode.OVERLOADED ? Outcome.OVERLOADED : Outcome.CANCELLED;
            default -> Outcome.FAILED;
        };
        recordOutcome(outcome, durationNanos);
        if (outcome == Outcome.FAILED && stackTraceRate.tryAcquire()) {
            LOGGER.log(
                    Level.WARNING,
                    "A procedure threw: procedure=%s, group=%s".formatted(procedureName, groupId),
                    failure);
        }
    }

    private void recordOutcome(Outcome outcome, long durationNanos) {
        Objects.requireNonNull(callCounters.get(outcome)).increment();
        elapsedSeconds.increment(durationNanos / 1e9);
    }
}
