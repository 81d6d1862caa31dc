package io.kopra.testkit.history;

/** What a violation contradicts. docs/guarantees.md describes each. */
public enum Guarantee {
    DURABILITY,
    EXACTLY_ONCE,
    REFUSAL,
    SERIAL_ORDER,
    BASE_POSITION,
    REAL_TIME_ORDER,
    COMMITTED_PREFIX,
    READ_POSITION,
    HISTORY_ID,
    WATCH,
    QUEUE,
    MAJORITY,
    RECOVERY,
    REPLICA_EQUALITY,
    NO_CRASH
}
