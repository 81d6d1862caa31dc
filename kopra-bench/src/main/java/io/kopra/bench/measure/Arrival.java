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
        long budgetMicros,
        String groupId) {
    /** Creates an arrival with an empty group id. */
    public Arrival(
            Operation operation,
            long arrivalNanos,
            int clientSite,
            int homeSite,
            BudgetClass budgetClass,
            long budgetMicros) {
        this(operation, arrivalNanos, clientSite, homeSite, budgetClass, budgetMicros, "");
    }

    boolean isUncontendedAtHome() {
        return clientSite == homeSite && (budgetClass == BudgetClass.HOME_READ || budgetClass == BudgetClass.WRITE);
    }

    /** Returns the part of the budget that is round trips between sites. */
    long computeNetworkMicros() {
        return budgetMicros - budgetClass.computeBudgetMicros(0, 0);
    }
}
