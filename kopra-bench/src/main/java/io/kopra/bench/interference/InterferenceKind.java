package io.kopra.bench.interference;

import java.util.Locale;

/** A kind of heavy request. docs/benchmarks.md describes each. */
public enum InterferenceKind {
    IMPORTS(4, 4),
    BATCHES(4, 4),
    ATTACHMENTS(2, 2),
    SCANS(128, 4),
    BLOCKING_CALLS(200, 200),
    BROADCASTS(1, 1),
    SMALL_WRITES(10_000, 10_000);

    /** The requests that are always in flight. */
    final int concurrency;

    final int groupCount;

    InterferenceKind(int concurrency, int groupCount) {
        this.concurrency = concurrency;
        this.groupCount = groupCount;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
