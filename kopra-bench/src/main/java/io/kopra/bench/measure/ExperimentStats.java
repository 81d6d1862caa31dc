package io.kopra.bench.measure;

import io.kopra.client.transport.Experiment;
import org.HdrHistogram.Histogram;
/** Temporary. */
@SuppressWarnings("all")
final class ExperimentStats {
    static String name = "";
    static final Histogram reads = new Histogram(2), writes = new Histogram(2);
    static long all, allOk, w, wOk;
    static synchronized void record(Arrival arrival, long micros, boolean ok) {
        if (!name.equals(Experiment.name)) {
            if (w > 3000) System.err.printf("EXP %s %.1f %.1f %.1f %.2f %.1f%n", name, reads.getValueAtPercentile(50) / 1e3, writes.getValueAtPercentile(50) / 1e3, writes.getValueAtPercentile(90) / 1e3, 100.0 * allOk / all, 100.0 * wOk / w);
            name = Experiment.name; reads.reset(); writes.reset(); all = allOk = w = wOk = 0;
        }
        if (System.currentTimeMillis() % 5000 < 500) return;
        all++; allOk += ok ? 1 : 0;
        boolean isWrite = arrival.budgetClass() == BudgetClass.WRITE;
        if (isWrite) { w++; wOk += ok ? 1 : 0; }
        if (arrival.isUncontendedAtHome()) (isWrite ? writes : reads).recordValue(Math.max(0, micros - arrival.computeNetworkMicros()));
    }
}
