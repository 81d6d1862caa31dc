package io.kopra.bench;

import io.kopra.bench.interference.InterferenceKind;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code kopra bench}, as a picocli mixin. A program may also assign the fields. */
public final class BenchOptions {
    private static final int RATE_PER_THREAD = 75_000;

    /** The successor's clients get two fifths of this, which takes about half of one client's thread. */
    private static final int OUTAGE_RATE_PER_CLIENT = 100_000;

    private static final int MEAN_BODY_KIB = 40;

    @Option(
            names = "--groups",
            paramLabel = "N",
            description = "Groups of all generators together. Default: 10000; mail-bodies: 2000; fanout: 3000.")
    public @Nullable Integer groupCount;

    @Option(
            names = "--rate",
            paramLabel = "PER_SECOND",
            description =
                    "Transactions per second of all generators together; for calendar, bookings. Default: mail and"
                            + " outage 1000, mail-bodies, mail-write and calendar 500, watch 100, fanout 1.")
    public @Nullable Double ratePerSecond;

    @Option(
            names = "--duration",
            paramLabel = "SECONDS",
            description = "Measured time, without loading and warm-up. Default: ${DEFAULT-VALUE}.")
    public int durationSeconds = 30;

    @Option(
            names = "--warmup",
            paramLabel = "SECONDS",
            description = "Traffic before the measured time. Default: ${DEFAULT-VALUE}.")
    public int warmupSeconds = 10;

    @Option(names = "--seed", paramLabel = "N", description = "Seed of data and traffic. Default: ${DEFAULT-VALUE}.")
    public long seed = 1;

    @Option(
            names = "--timeout",
            paramLabel = "SECONDS",
            description = "Timeout of one transaction, retries included. Default: ${DEFAULT-VALUE}.")
    public int timeoutSeconds = 10;

    @Option(
            names = "--round-trips",
            paramLabel = "LIST",
            description =
                    "Round trips in ms that set the latency budgets, as a-b=30,a-c=40,... or `measured` to ask the"
                            + " nodes. Default: those of the local cluster.")
    public String roundTrips = "a-b=30,a-c=40,a-d=70,a-e=90,b-c=35,b-d=60,b-e=80,c-d=45,c-e=65,d-e=30";

    @Option(
            names = "--threads",
            paramLabel = "N",
            description = "Threads that start transactions. Default: one per " + RATE_PER_THREAD + " a second.")
    public @Nullable Integer threadCount;

    @Option(
            names = "--connections",
            paramLabel = "N",
            description =
                    "mail, outage, calendar: clients in each site, each with its own connections, a thread and 10 MB of heap. Default: 1; outage: one per "
                            + OUTAGE_RATE_PER_CLIENT + " a second.")
    public @Nullable Integer connectionCount;

    @Option(
            names = "--group-prefix",
            paramLabel = "TEXT",
            description = "Prefix of the group ids. Default: a new one for each run.")
    public @Nullable String groupPrefix;

    @Option(
            names = "--reuse-groups",
            description = "Read the groups that an earlier run loaded under --group-prefix instead of loading them.")
    public boolean reusesGroups;

    @Option(
            names = "--load-concurrency",
            paramLabel = "N",
            description =
                    "The most groups that are loaded or verified at once. Default: 1000, or 5%% of the groups up to 16000.")
    public @Nullable Integer loadConcurrency;

    @Option(
            names = "--verify-unwritten",
            paramLabel = "FRACTION",
            description = "mail, outage: the fraction that is verified of the groups that only the load wrote."
                    + " Default: ${DEFAULT-VALUE}.")
    public double verifiedUnwrittenFraction = 1;

    @Option(
            names = "--median-messages",
            paramLabel = "N",
            description = "mail, outage: median of the preloaded mailbox sizes. Default: ${DEFAULT-VALUE}.")
    public int medianMessageCount = 2;

    @Option(
            names = "--large-site",
            paramLabel = "SITE",
            description = "The site that is the home of --large-site-share of the groups. Default: equal shares.")
    public @Nullable String largeSite;

    @Option(
            names = "--large-site-share",
            paramLabel = "FRACTION",
            description = "The share of --large-site. Default: ${DEFAULT-VALUE}.")
    public double largeSiteShare = 0.31;

    @Option(
            names = "--uniform-sites",
            description = "mail-write: choose each client's site uniformly instead of using the group's home.")
    public boolean usesUniformSites;

    @Option(
            names = "--cycle-writes",
            description =
                    "mail, outage: send the writes outside bursts to each group in turn, so that the most groups change.")
    public boolean cyclesWrites;

    @Option(names = "--all-full-replicas", description = "Make every site a full replica of every group.")
    public boolean usesAllFullReplicas;

    @Option(
            names = "--form",
            paramLabel = "FORM",
            description = "calendar: ${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}.")
    public TransactionForm form = TransactionForm.PROCEDURE;

    @Option(
            names = "--read-rate",
            paramLabel = "PER_SECOND",
            description = "calendar: current reads per second, beside the bookings. Default: ${DEFAULT-VALUE}.")
    public double readRatePerSecond = 500;

    @Option(
            names = "--receivers",
            paramLabel = "N",
            description = "fanout: receivers of each invitation, at most --groups. Default: ${DEFAULT-VALUE}.")
    public int receiverCount = 3_000;

    @Option(
            names = "--interference",
            paramLabel = "KIND",
            description = "Heavy requests on other groups, beside the workload: ${COMPLETION-CANDIDATES}.")
    public @Nullable InterferenceKind interference;

    @Option(
            names = "--outage-site",
            paramLabel = "SITE",
            description = "outage: the site that is cut off. Default: the last site.")
    public @Nullable String outageSite;

    @Option(
            names = "--outage-node",
            paramLabel = "NODE",
            description = "outage: the one node that fails, instead of a site.")
    public @Nullable String outageNode;

    @Option(
            names = "--node-fault",
            paramLabel = "KIND",
            description = "How --outage-node fails: ${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}.")
    public NodeFault nodeFault = NodeFault.KILL;

    @Option(
            names = "--cut-after",
            paramLabel = "SECONDS",
            description = "outage: measured time before the cut. Default: a sixth of --duration.")
    public @Nullable Integer cutAfterSeconds;

    @Option(
            names = "--cut-duration",
            paramLabel = "SECONDS",
            description = "outage: length of the cut. Default: a third of --duration.")
    public @Nullable Integer cutDurationSeconds;

    @Option(
            names = "--external-cut",
            description = "outage: cut nothing. The cut of --outage-site is expected at --cut-after if that is given,"
                    + " and otherwise detected from the nodes' status.")
    public boolean isCutExternal;

    @Option(
            names = "--interference-config",
            paramLabel = "FILE",
            description = "The client configuration of --interference, as with another certificate. Default: --config.")
    public @Nullable Path interferenceConfigFile;

    @Option(
            names = "--interference-rate",
            paramLabel = "PER_SECOND",
            description = "Start the requests of --interference at this rate, instead of keeping a number in flight.")
    public int interferenceRate;

    @Option(
            names = "--surge-factor",
            paramLabel = "FACTOR",
            description = "Multiplies --rate during the surge. Default: ${DEFAULT-VALUE}.")
    public double surgeFactor = 1;

    @Option(
            names = "--surge-after",
            paramLabel = "SECONDS",
            description = "Measured time before the surge. Default: ${DEFAULT-VALUE}.")
    public int surgeAfterSeconds = 10;

    @Option(
            names = "--surge-duration",
            paramLabel = "SECONDS",
            description = "Length of the surge. Default: ${DEFAULT-VALUE}.")
    public int surgeDurationSeconds = 10;

    @Option(
            names = "--generator-count",
            paramLabel = "N",
            description = "Generator processes that share the run. Default: ${DEFAULT-VALUE}.")
    public int generatorCount = 1;

    @Option(
            names = "--generator-index",
            paramLabel = "N",
            description = "Index of this generator, from 0. Default: ${DEFAULT-VALUE}.")
    public int generatorIndex;

    @Option(
            names = "--start-time",
            paramLabel = "INSTANT",
            description = "When the warm-up starts, such as 2030-01-31T12:00:00Z. Default: after loading.")
    public @Nullable Instant startTime;

    /** Throws an IllegalArgumentException that names the first option that is invalid for {@code workload}. */
    public void validateOptions(WorkloadKind workload) {
        checkRange("--generator-count", generatorCount, 1, 10_000);
        checkRange("--generator-index", generatorIndex, 0, generatorCount - 1);
        checkRange("--groups", getGroupCount(workload), generatorCount, Math.min(2e9, 1e8 * generatorCount));
        checkRange("--rate", getRatePerSecond(workload), 0.001, 1e8);
        checkRange("--read-rate", readRatePerSecond, 0, 1e8);
        checkRange("--duration", durationSeconds, 0, 1e6);
        checkRange("--warmup", warmupSeconds, 0, 1e6);
        checkRange("--timeout", timeoutSeconds, 1, 3_600);
        checkRange("--connections", getConnectionCount(workload), 1, 2_000);
        checkRange("--threads", getThreadCount(workload), 1, 2_000);
        checkRange("--load-concurrency", getLoadConcurrency(workload), 1, 100_000);
        checkRange("--verify-unwritten", verifiedUnwrittenFraction, 0, 1);
        checkRange("--median-messages", medianMessageCount, 1, 100_000);
        checkRange("--large-site-share", largeSiteShare, 0, 1);
        checkRange("--receivers", receiverCount, 1, 10_000);
        checkRange("--surge-factor", surgeFactor, 1, 1_000);
        checkRange("--surge-after", surgeAfterSeconds, 0, 1e6);
        checkRange("--surge-duration", surgeDurationSeconds, 1, 1e6);
        if (workload == WorkloadKind.OUTAGE && isCutScheduled()) {
            checkRange("--cut-after", getCutAfterSeconds(), 0, durationSeconds);
            checkRange("--cut-duration", getCutDurationSeconds(), 1, durationSeconds - getCutAfterSeconds() - 1);
        }
        if (outageNode != null && (workload != WorkloadKind.OUTAGE || outageSite != null || !isCutScheduled())) {
            throw new IllegalArgumentException(
                    "--outage-node requires the workload outage, no --outage-site, and --cut-after with --external-cut");
        }
        if (outageNode == null && nodeFault != NodeFault.KILL) {
            throw new IllegalArgumentException("--node-fault requires --outage-node");
        }
        boolean hasIndependentGroups = workload == WorkloadKind.MAIL
                || workload == WorkloadKind.MAIL_BODIES
                || workload == WorkloadKind.OUTAGE
                || workload == WorkloadKind.MAIL_WRITE;
        if (!hasIndependentGroups && (reusesGroups || generatorCount > 1 || largeSite != null)) {
            throw new IllegalArgumentException(
                    "--reuse-groups, --generator-count and --large-site do not apply to " + workload);
        }
        if (reusesGroups && groupPrefix == null) {
            throw new IllegalArgumentException("--reuse-groups requires --group-prefix");
        }
        if (generatorCount > 1 && durationSeconds > 0 && startTime == null) {
            throw new IllegalArgumentException("--generator-count requires --start-time");
        }
    }

    public int getGroupCount(WorkloadKind workload) {
        return groupCount == null || workload == WorkloadKind.CALENDAR ? workload.defaultGroupCount : groupCount;
    }

    public double getRatePerSecond(WorkloadKind workload) {
        return ratePerSecond == null ? workload.defaultRatePerSecond : ratePerSecond;
    }

    public int getThreadCount(WorkloadKind workload) {
        return threadCount != null
                ? threadCount
                : (int) Math.ceil(getRatePerSecond(workload) / generatorCount / RATE_PER_THREAD);
    }

    public int getConnectionCount(WorkloadKind workload) {
        if (connectionCount != null) {
            return connectionCount;
        }
        return workload == WorkloadKind.OUTAGE
                ? (int) Math.ceil(getRatePerSecond(workload) / generatorCount / OUTAGE_RATE_PER_CLIENT)
                : 1;
    }

    public int getLoadConcurrency(WorkloadKind workload) {
        return loadConcurrency != null
                ? loadConcurrency
                : Math.clamp(getGroupCount(workload) / generatorCount / 20, 1_000, 16_000)
                        / Math.clamp(
                                medianMessageCount * (workload == WorkloadKind.MAIL_BODIES ? MEAN_BODY_KIB : 1L) / 8,
                                1,
                                100);
    }

    /** Returns the multiple of the rate that is offered {@code elapsedNanos} after the start of the measured time. */
    public double getRateFactor(long elapsedNanos) {
        double surgeSeconds = elapsedNanos / 1e9 - surgeAfterSeconds;
        return surgeSeconds >= 0 && surgeSeconds < surgeDurationSeconds ? surgeFactor : 1;
    }

    public boolean isCutScheduled() {
        return !isCutExternal || cutAfterSeconds != null;
    }

    public int getCutAfterSeconds() {
        return cutAfterSeconds == null ? durationSeconds / 6 : cutAfterSeconds;
    }

    public int getCutDurationSeconds() {
        return cutDurationSeconds == null ? durationSeconds / 3 : cutDurationSeconds;
    }

    public Duration getTimeout() {
        return Duration.ofSeconds(timeoutSeconds);
    }

    /** Throws an IllegalArgumentException that names the option unless {@code min <= value <= max}. */
    public static void checkRange(String optionName, double value, double min, double max) {
        if (!(value >= min && value <= max)) {
            throw new IllegalArgumentException("%s must be between %s and %s, but is %s"
                    .formatted(optionName, formatNumber(min), formatNumber(max), formatNumber(value)));
        }
    }

    private static String formatNumber(double number) {
        return number == Math.rint(number) ? Long.toString((long) number) : Double.toString(number);
    }
}
