package io.kopra.bench;

import java.util.Locale;

/** The workloads, with the defaults that let each finish in about a minute on two cores. */
public enum WorkloadKind {
    MAIL(10_000, 1_000),
    MAIL_BODIES(2_000, 500),
    MAIL_WRITE(10_000, 500),
    CALENDAR(1, 500),
    FANOUT(3_000, 1),
    OUTAGE(10_000, 1_000),
    WATCH(10_000, 100);

    final int defaultGroupCount;
    final double defaultRatePerSecond;

    WorkloadKind(int defaultGroupCount, double defaultRatePerSecond) {
        this.defaultGroupCount = defaultGroupCount;
        this.defaultRatePerSecond = defaultRatePerSecond;
    }

    /** Returns the name on the command line, which picocli also accepts as the constant's name. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
