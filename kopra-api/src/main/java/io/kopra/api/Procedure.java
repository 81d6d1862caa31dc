package io.kopra.api;

/** A named function that runs at a group's leader. */
public interface Procedure {
    String getName();
}
