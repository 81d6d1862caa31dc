package io.kopra.core.environment;

/** An ordered key space of the store. */
public enum Table {
    /** One small header for each group, read by point lookup. */
    HEADERS,
    /** The rows of all groups, by shard, group and key. A scan stays in one group, and a range delete in one or covers whole shards. */
    ROWS,
    /** Log entries that outlive the WAL, by shard, group and position. Most are deleted soon. */
    ENTRIES,
    /** The node's own state, change lists and work indexes. Most keys are deleted soon. */
    METADATA
}
