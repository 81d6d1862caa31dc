package io.kopra.bench.workload;

import io.kopra.api.KopraException;
import io.kopra.bench.measure.Arrival;
import io.kopra.bench.measure.BudgetClass;
import io.kopra.bench.measure.Findings;
import io.kopra.bench.measure.Operation;
import io.kopra.bench.measure.OutageTarget;
import io.kopra.bench.measure.Recorder;
import io.kopra.bench.measure.ServingSites;
import io.kopra.bench.measure.Topology;
import io.kopra.client.CommitOutcome;
import io.kopra.client.CommitOutcome.Committed;
import io.kopra.client.CommitOutcome.Refused;
import io.kopra.client.CommitOutcome.Unknown;
import io.kopra.client.TransactionResult;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Gives each transaction its budget, and records its completion. Thread-safe. */
public final class Traffic {
    /** The fraction of a cut site's users that keep calling it, to show that it refuses them. */
    private static final double STAYING_USER_FRACTION = 0.1;

    private final Sites sites;
    private final Recorder recorder;
    private final Findings findings;
    private volatile Topology topology;
    private volatile @Nullable FailedNode failedNode;
    private volatile int evacuatedSite = -1;
    private volatile @Nullable ServingSites budgetSites;

    /** A node that is down, and the topology of the groups that it stores. */
    public record FailedNode(OutageTarget.SingleNode node, Topology topology) {}

    /** Updates a workload's expectations after a write. Runs on a client's thread. */
    interface WriteHandler<T> {
        /** Returns whether the transaction wrote anything. */
        boolean handleCommit(long position, T value);

        void handleUnknownOutcome();
    }

    public Traffic(Sites sites, Recorder recorder, Findings findings, Topology topology) {
        this.sites = sites;
        this.recorder = recorder;
        this.findings = findings;
        this.topology = topology;
    }

    public void setTopology(Topology topology) {
        this.topology = topology;
    }

    public void setFailedNode(@Nullable FailedNode failedNode) {
        this.failedNode = failedNode;
    }

    /** Computes each budget as if the group's home were its site in {@code budgetSites}, unless that is null. */
    public void setBudgetSites(@Nullable ServingSites budgetSites) {
        this.budgetSites = budgetSites;
    }

    /** Sends most users of {@code site} to its successor while it is dark, as a load balancer would. */
    public void evacuateWhenDark(int site) {
        evacuatedSite = site;
    }

    Sites getSites() {
        return sites;
    }

    public Recorder getRecorder() {
        return recorder;
    }

    public Findings getFindings() {
        return findings;
    }

    /** Returns the site that should lead the groups of {@code homeSite}. */
    int getLeader(int homeSite) {
        return topology.getSuccessor(homeSite);
    }

    /** Returns the home, or with probability {@code remoteFraction} one of the other sites. */
    int chooseClientSite(int homeSite, double remoteFraction, RandomGenerator random) {
        int siteCount = sites.getCount();
        int site = siteCount > 1 && random.nextDouble() < remoteFraction
                ? (homeSite + random.nextInt(1, siteCount)) % siteCount
                : homeSite;
        return site == evacuatedSite && random.nextDouble() >= STAYING_USER_FRACTION
                ? topology.getSuccessor(site)
                : site;
    }

    /** Counts a transaction as pending until it is recorded. */
    Arrival beginArrival(
            Operation operation, long arrivalNanos, int clientSite, int homeSite, BudgetClass budgetClass) {
        return beginArrival("", operation, arrivalNanos, clientSite, homeSite, budgetClass);
    }

    /** Counts a transaction of {@code outage} as pending. Its budget depends on the node that stores {@code groupId}. */
    Arrival beginArrival(
            String groupId,
            Operation operation,
            long arrivalNanos,
            int clientSite,
            int homeSite,
            BudgetClass budgetClass) {
        recorder.beginTransaction(budgetClass);
        ServingSites servingSites = budgetSites;
        int budgetSite = servingSites == null ? homeSite : servingSites.getServingSite(groupId, homeSite);
        BudgetClass servedClass =
                budgetSite == homeSite ? budgetClass : budgetClass.selectReadClass(clientSite == budgetSite);
        return new Arrival(
                operation,
                arrivalNanos,
                clientSite,
                homeSite,
                budgetClass,
                getTopology(groupId).computeBudgetMicros(servedClass, clientSite, budgetSite),
                groupId);
    }

    /** Returns the topology of {@code groupId}, in which a site is dark also if only the group's node is down. */
    Topology getTopology(String groupId) {
        FailedNode failure = failedNode;
        return failure != null && failure.node().storesGroup(groupId) ? failure.topology() : topology;
    }

    /** Records a read when it completes, after {@code checkResult} has seen its result. */
    <T> void trackRead(Arrival arrival, String groupId, CompletableFuture<T> read, Consumer<T> checkResult) {
        var _ = read.whenComplete((result, failure) -> {
            if (failure != null) {
                recordException(arrival, groupId, failure);
                return;
            }
            long completionNanos = System.nanoTime();
            checkResult.accept(result);
            findings.countCheckedRead();
            recorder.recordSuccess(arrival, false, completionNanos);
        });
    }

    /** Records a write when it completes, after {@code handler} has seen its outcome. */
    <T> void trackWrite(
            Arrival arrival, String groupId, CompletableFuture<TransactionResult<T>> write, WriteHandler<T> handler) {
        var _ = write.whenComplete((result, failure) -> {
            if (failure != null) {
                recordException(arrival, groupId, failure);
                return;
            }
            CommitOutcome outcome = result.outcome();
            switch (outcome) {
                case Committed committed
                when committed.isResultErased() ->
                    recordException(
                            arrival, groupId, new IllegalStateException("The group was deleted during the run"));
                case Committed committed -> {
                    long completionNanos = System.nanoTime();
                    boolean isCommit =
                            handler.handleCommit(committed.position(), Objects.requireNonNull(result.value()));
                    recorder.recordSuccess(arrival, isCommit, completionNanos);
                }
                case Refused refused ->
                    recorder.recordFailure(arrival, refused.error().getCode().name());
                case Unknown _ -> {
                    handler.handleUnknownOutcome();
                    findings.countUnknownOutcome();
                    recorder.recordFailure(arrival, "OUTCOME_UNKNOWN");
                }
            }
        });
    }

    /** Reports a violation if a current read returned less than was acknowledged before it began. */
    void checkNotStale(String groupId, String valueName, long value, long acknowledgedValue) {
        if (value < acknowledgedValue) {
            findings.reportViolation(
                    groupId,
                    "stale read: %s is %d, but was %d before the read began",
                    valueName,
                    value,
                    acknowledgedValue);
        }
    }

    /** Reports a violation unless {@code storedCount} is the acknowledged count plus some of the unknown outcomes. */
    void checkCount(String groupId, String itemName, long storedCount, long acknowledgedCount, long unknownCount) {
        if (storedCount < acknowledgedCount || storedCount > acknowledgedCount + unknownCount) {
            findings.reportViolation(
                    groupId,
                    "%d %s are stored, but %d were acknowledged and %d have unknown outcomes",
                    storedCount,
                    itemName,
                    acknowledgedCount,
                    unknownCount);
        }
    }

    private void recordException(Arrival arrival, String groupId, Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        if (cause instanceof KopraException exception) {
            recorder.recordFailure(arrival, exception.getCode().name());
        } else {
            findings.reportViolation(groupId, "malformed answer: %s", failure);
            recorder.recordFailure(arrival, "MALFORMED_ANSWER");
        }
    }
}
