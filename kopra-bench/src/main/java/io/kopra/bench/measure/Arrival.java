package io.kopra.bench.measure;

/**
 * A transaction from its scheduled arrival until it is recorded.
 *
 * @param arrivalNanos on the clock of {@link System#nanoTime}
 */
public record Arrival(
        Operation operation,
        long arrivalNanos,
        int clientSite,
        int homeSite,
        BudgetClass budgetClass,
        long budgetMicros) {}
