package io.kopra.client;

import org.jspecify.annotations.Nullable;

/**
 * The outcome of a transaction function that returns a value.
 *
 * @param value the return value of the function's last run, or null if the outcome is refused or its result is erased
 */
public record TransactionResult<T>(
        CommitOutcome outcome, @Nullable T value) {}
