package io.kopra.testkit.history;

import static java.util.Objects.requireNonNull;

/** One element of a group's list. The first has index 1. */
public record ListEntry(long index, String token) {
    public ListEntry {
        requireNonNull(token, "token");
    }
}
