package io.kopra.bench.store;

import io.kopra.bench.report.Verification;
import org.jspecify.annotations.Nullable;

/** The result of {@code kopra bench-store}. {@code withErasure} is null if that phase was omitted. */
public record StoreBenchResult(
        ScaleModel model,
        ModelNode.DiskDelay diskDelay,
        boolean isCleaningSteady,
        StoreCosts withoutErasure,
        @Nullable StoreCosts withErasure,
        Verification verification) {}
