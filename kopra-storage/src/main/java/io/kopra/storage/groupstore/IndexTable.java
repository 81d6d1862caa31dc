package io.kopra.storage.groupstore;

import io.kopra.core.environment.Table;

/** A table of the {@link IndexStore}. */
public enum IndexTable {
    HEADERS,
    ENTRIES,
    METADATA,
    /** From a group key to its {@link GroupRoot}. */
    GROUPS,
    /** From a segment number to its {@link SegmentUsage}. */
    SEGMENTS;

    static IndexTable fromTable(Table table) {
        return switch (table) {
            case HEADERS -> HEADERS;
            case ENTRIES -> ENTRIES;
            case METADATA -> METADATA;
            case ROWS -> throw new IllegalArgumentException("table=ROWS is stored in segments");
        };
    }
}
