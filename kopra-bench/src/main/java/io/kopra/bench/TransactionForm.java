package io.kopra.bench;

import java.util.Locale;

/** The three ways to run one read-modify-write. */
public enum TransactionForm {
    PROCEDURE,
    CONDITIONAL,
    OPTIMISTIC;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
