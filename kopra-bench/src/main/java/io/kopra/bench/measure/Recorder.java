package io.kopra.bench.measure;

import io.kopra.bench.report.LatencyCounter;
import io.kopra.bench.report.LatencyCounter.Outcome;
import io.kopra.bench.report.LatencySummary;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.stream.Stream;

/** Counts the outcome and latency of every transaction. Thread-safe. */
@SuppressWarnings("EnumOrdinal") // Ordinals only index arrays in memory.
public final class Recorder {
    private static final int STRIPE_COUNT = 16;
    private static final long MAX_PROMPT_FAILURE_NANOS = Duration.ofSeconds(1).toNanos();

    private final List<String> siteNames;
    private final long timeoutMicros;
    private final boolean includesHistograms;
    private final Stripe[] stripes = new Stripe[STRIPE_COUNT];
    private final LongAdder startedCount = new LongAdder();
    private final LongAdder finishedCount = new LongAdder();
    private final LongAdder slowFailureCount = new LongAdder();
    private volatile long measuredStartNanos;
    private volatile Filter filter = (_, _, _) -> true;

    /** Decides which transactions count. */
    public interface Filter {
        boolean acceptTransaction(Arrival arrival, Outcome outcome, long latencyMicros);
    }

    /**
     * The completions since the previous interval.
     *
     * @param writes the transactions of class {@link BudgetClass#WRITE}
     * @param transactionCount the successful transactions, without their deliveries and notifications
     * @param commitCount those of them that wrote
     * @param slowFailureCount the failures that took over a second
     */
    public record Interval(
            LatencyCounter total,
            LatencySummary writes,
            Map<String, LatencySummary> sites,
            long transactionCount,
            long commitCount,
            long slowFailureCount) {}

    /** The transactions that arrived during the measured time. */
    public record Totals(
            LatencySummary total,
            Map<String, LatencySummary> classes,
            Map<String, LatencySummary> sites,
            Map<String, LatencySummary> operations,
            Map<String, LatencySummary> homeOverheads,
            Map<String, Long> errors) {}

    public Recorder(List<String> siteNames, Duration timeout, boolean includesHistograms) {
        this.siteNames = siteNames;
        this.timeoutMicros = timeout.toNanos() / 1_000;
        this.includesHistograms = includesHistograms;
        Arrays.setAll(stripes, _ -> new Stripe(siteNames.size()));
    }

    /** Makes the arrivals before {@code startNanos} warm-up. */
    public void setMeasuredStart(long startNanos) {
        measuredStartNanos = startNanos;
    }

    public boolean isMeasured(long arrivalNanos) {
        return arrivalNanos - measuredStartNanos >= 0;
    }

    public void setFilter(Filter filter) {
        this.filter = filter;
    }

    /** Counts a transaction as pending. Exactly one call of a {@code record} method must follow. */
    public void beginTransaction(BudgetClass budgetClass) {
        startedCount.add(budgetClass.isTransaction() ? 1 : 0);
    }

    public long countPendingTransactions() {
        return startedCount.sum() - finishedCount.sum();
    }

    public void recordSuccess(Arrival arrival, boolean isCommit, long completionNanos) {
        long latencyMicros = Math.max(0, completionNanos - arrival.arrivalNanos()) / 1_000;
        recordOutcome(arrival, isCommit ? Outcome.COMMITTED : Outcome.READ, latencyMicros, "");
    }

    /** Records a failure as at least the timeout, so that prompt refusals do not improve the percentiles. */
    public void recordFailure(Arrival arrival, String errorCode) {
        long latencyMicros = Math.max(timeoutMicros, (System.nanoTime() - arrival.arrivalNanos()) / 1_000);
        recordOutcome(arrival, Outcome.FAILED, latencyMicros, errorCode);
    }

    private void recordOutcome(Arrival arrival, Outcome outcome, long latencyMicros, String errorCode) {
        if (filter.acceptTransaction(arrival, outcome, latencyMicros)) {
            boolean isWithinBudget = outcome != Outcome.FAILED && latencyMicros <= arrival.budgetMicros();
            if (outcome == Outcome.FAILED && System.nanoTime() - arrival.arrivalNanos() > MAX_PROMPT_FAILURE_NANOS) {
                slowFailureCount.increment();
            }
            Stripe stripe = stripes[(int) (Thread.currentThread().threadId() % STRIPE_COUNT)];
            synchronized (stripe) {
                stripe.intervalSites[arrival.clientSite()].recordTransaction(outcome, latencyMicros, isWithinBudget);
                if (arrival.budgetClass() == BudgetClass.WRITE) {
                    stripe.intervalWrites.recordTransaction(outcome, latencyMicros, isWithinBudget);
                }
                if (outcome != Outcome.FAILED && arrival.budgetClass().isTransaction()) {
                    stripe.intervalTransactionCount++;
                    stripe.intervalCommitCount += outcome == Outcome.COMMITTED ? 1 : 0;
                }
                if (isMeasured(arrival.arrivalNanos())) {
                    stripe.classes[arrival.budgetClass().ordinal()].recordTransaction(
                            outcome, latencyMicros, isWithinBudget);
                    stripe.operations[arrival.operation().ordinal()].recordTransaction(
                            outcome, latencyMicros, isWithinBudget);
                    stripe.sites[arrival.clientSite()].recordTransaction(outcome, latencyMicros, isWithinBudget);
                    if (arrival.isUncontendedAtHome()) {
                        stripe.homeOverheads[arrival.budgetClass().ordinal()].recordTransaction(
                                outcome, Math.max(0, latencyMicros - arrival.computeNetworkMicros()), isWithinBudget);
                    }
                    if (outcome == Outcome.FAILED) {
                        stripe.errors.merge(errorCode, 1L, Long::sum);
                    }
                }
            }
        }
        finishedCount.add(arrival.budgetClass().isTransaction() ? 1 : 0);
    }

    public Interval drainInterval() {
        LatencyCounter[] sites = createCounters(siteNames.size());
        LatencyCounter writes = new LatencyCounter();
        long transactionCount = 0;
        long commitCount = 0;
        for (Stripe stripe : stripes) {
            synchronized (stripe) {
                drainCounters(stripe.intervalSites, sites);
                stripe.intervalWrites.drainTo(writes);
                transactionCount += stripe.intervalTransactionCount;
                commitCount += stripe.intervalCommitCount;
                stripe.intervalTransactionCount = 0;
                stripe.intervalCommitCount = 0;
            }
        }
        Map<String, LatencySummary> summaries = summarizeCounters(siteNames, sites);
        return new Interval(
                sumCounters(sites),
                createSummary(writes),
                summaries,
                transactionCount,
                commitCount,
                slowFailureCount.sumThenReset());
    }

    public Totals drainTotals() {
        Stripe sum = new Stripe(siteNames.size());
        for (Stripe stripe : stripes) {
            synchronized (stripe) {
                drainCounters(stripe.classes, sum.classes);
                drainCounters(stripe.operations, sum.operations);
                drainCounters(stripe.homeOverheads, sum.homeOverheads);
                drainCounters(stripe.sites, sum.sites);
                stripe.errors.forEach((code, count) -> sum.errors.merge(code, count, Long::sum));
            }
        }
        Map<String, LatencySummary> sites = summarizeCounters(siteNames, sum.sites);
        return new Totals(
                createSummary(sumCounters(sum.sites)),
                summarizeUsedCounters(BudgetClass.values(), sum.classes),
                sites,
                summarizeUsedCounters(Operation.values(), sum.operations),
                summarizeUsedCounters(BudgetClass.values(), sum.homeOverheads),
                sum.errors);
    }

    public LatencySummary createSummary(LatencyCounter counter) {
        return counter.createSummary(includesHistograms);
    }

    private Map<String, LatencySummary> summarizeUsedCounters(Enum<?>[] constants, LatencyCounter[] counters) {
        Function<Enum<?>, String> formatName = constant -> constant.name().toLowerCase(Locale.ROOT);
        Map<String, LatencySummary> summaries =
                summarizeCounters(Stream.of(constants).map(formatName).toList(), counters);
        summaries.values().removeIf(summary -> summary.count() == 0);
        return summaries;
    }

    private Map<String, LatencySummary> summarizeCounters(List<String> names, LatencyCounter[] counters) {
        Map<String, LatencySummary> summaries = new LinkedHashMap<>();
        for (int index = 0; index < counters.length; index++) {
            summaries.put(names.get(index), createSummary(counters[index]));
        }
        return summaries;
    }

    private static LatencyCounter sumCounters(LatencyCounter[] counters) {
        LatencyCounter sum = new LatencyCounter();
        Stream.of(counters).forEach(counter -> counter.drainTo(sum));
        return sum;
    }

    private static void drainCounters(LatencyCounter[] sources, LatencyCounter[] targets) {
        for (int index = 0; index < sources.length; index++) {
            sources[index].drainTo(targets[index]);
        }
    }

    private static LatencyCounter[] createCounters(int count) {
        return Stream.generate(LatencyCounter::new).limit(count).toArray(LatencyCounter[]::new);
    }

    /** The counters of a subset of the threads, so that completions rarely contend for a lock. */
    private static final class Stripe {
        final LatencyCounter[] intervalSites;
        final LatencyCounter intervalWrites = new LatencyCounter();
        final LatencyCounter[] sites;
        final LatencyCounter[] classes = createCounters(BudgetClass.values().length);
        final LatencyCounter[] operations = createCounters(Operation.values().length);
        final LatencyCounter[] homeOverheads = createCounters(BudgetClass.values().length);
        final Map<String, Long> errors = new TreeMap<>();
        long intervalTransactionCount;
        long intervalCommitCount;

        Stripe(int siteCount) {
            intervalSites = createCounters(siteCount);
            sites = createCounters(siteCount);
        }
    }
}
