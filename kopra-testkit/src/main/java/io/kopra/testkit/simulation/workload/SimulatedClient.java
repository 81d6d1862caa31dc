package io.kopra.testkit.simulation.workload;

import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import io.kopra.client.Backoff;
import io.kopra.client.CommitOutcome;
import io.kopra.client.RetryState;
import io.kopra.core.proto.Call;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.cluster.Scheduler;
import io.kopra.testkit.simulation.cluster.SeededRandom;
import io.kopra.testkit.simulation.cluster.SimulatedClock;
import io.kopra.testkit.simulation.cluster.SimulatedCluster;
import io.kopra.testkit.simulation.cluster.SimulatedConnection;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Sends requests with the retry rules of the production client. Partitions do not affect its links, so it keeps calling
 * nodes that are cut off from their peers.
 */
public final class SimulatedClient {
    /** Learns what the application was told about each commit. */
    public interface OutcomeListener {
        void onOutcome(String groupId, CommitOutcome outcome);
    }

    /** The longest timeout of one copy of a request. */
    public static final int COPY_TIMEOUT_LEASES = 3;

    private static final int CONNECTION_COUNT = 8;

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final SeededRandom random;
    private final OutcomeListener listener;
    private final long leaseNanos;
    private final int siteCount;
    private final SortedMap<String, Long> endingCounts = new TreeMap<>();
    private final List<SimulatedConnection> connections = new ArrayList<>();
    private boolean variesConnections;
    private double lossProbability;
    private long lastRequestId;
    private long operationCount;
    private int generation;

    public SimulatedClient(SimulatedCluster cluster, SeededRandom random, OutcomeListener listener) {
        this.cluster = cluster;
        this.scheduler = cluster.getScheduler();
        this.random = random;
        this.listener = listener;
        this.leaseNanos = cluster.getSettings().getLeaseNanos();
        this.siteCount = cluster.getSettings().topology().getSiteCount();
        for (int index = 0; index < CONNECTION_COUNT; index++) {
            connections.add(new SimulatedConnection(cluster));
        }
    }

    /** Sets whether some requests come on connections that are rarely used, or are new, or carry no timestamps. */
    public void setVariesConnections(boolean variesConnections) {
        this.variesConnections = variesConnections;
    }

    /** Sets the chance that a request is lost, that it is held up until after its resend, and that a reply is lost. */
    public void setLossProbability(double lossProbability) {
        this.lossProbability = lossProbability;
    }

    public long getOperationCount() {
        return operationCount;
    }

    /** Returns how many requests ended in each way, by names such as {@code client_commit_stale_position}. */
    public SortedMap<String, Long> getEndingCounts() {
        return endingCounts;
    }

    /** Ends the retries of all requests. Copies that are on their way still arrive. */
    public void abandonRequests() {
        generation++;
    }

    /** Returns a commit with an id from the true time. */
    public CommitRequest.Builder createCommit(long id) {
        long timeMillis = SimulatedClock.START_WALL_MILLIS + TimeUnit.NANOSECONDS.toMillis(scheduler.getNowNanos());
        return CommitRequest.newBuilder()
                .setTransactionId(
                        ActionRegistry.encodeTransactionId(timeMillis, id).bytes());
    }

    /** Sends {@code request} to {@code site} first, and passes the last response to {@code onResponse}. */
    public void executeRequest(int site, Request request, long timeoutNanos, Consumer<Response> onResponse) {
        operationCount++;
        new Execution(site, request, scheduler.getNowNanos() + timeoutNanos, onResponse).sendCopy();
    }

    /** Sends one copy straight to {@code machine}, with no loss, delay or retry. */
    public boolean submitCopy(Machine machine, Request request, long timeoutNanos, Consumer<Response> onResponse) {
        Request.Builder copy = request.toBuilder().setRequestId(++lastRequestId).setTimeoutMillis((int)
                Math.max(1, TimeUnit.NANOSECONDS.toMillis(timeoutNanos)));
        Call.Builder call = Call.newBuilder().setRequest(copy).setIsPrivileged(true);
        if (variesConnections) {
            machine.enableReadBatches();
        }
        return switch (variesConnections ? random.nextInt(16) : -1) {
            case 0 -> machine.submitCall(call.build(), onResponse);
            case 1 -> machine.submitCall(call, new SimulatedConnection(cluster), onResponse);
            case 2, 3 -> machine.submitCall(call, random.drawElement(connections), onResponse);
            default -> machine.submitCall(call, connections.getFirst(), onResponse);
        };
    }

    private final class Execution {
        private final int clientSite;
        private final long deadlineNanos;
        private final Consumer<Response> onResponse;
        private final RetryState retryState;
        private final int startGeneration = generation;
        private int targetSite;
        private int endedCopyCount;
        private int backoffCount;

        Execution(int site, Request request, long deadlineNanos, Consumer<Response> onResponse) {
            this.clientSite = site;
            this.targetSite = site;
            this.deadlineNanos = deadlineNanos;
            this.onResponse = onResponse;
            this.retryState = new RetryState(
                    request,
                    timeMillis -> ActionRegistry.encodeTransactionId(
                            timeMillis,
                            ActionRegistry.decodeId(request.getCommit().getTransactionId())));
        }

        void sendCopy() {
            long remainingNanos = deadlineNanos - scheduler.getNowNanos();
            if (remainingNanos <= 0 || startGeneration != generation) {
                finishExecution();
                return;
            }
            Request request = retryState.getRequest();
            Machine machine = random.drawChance(0.1)
                    ? random.drawElement(cluster.getMachines(List.of(targetSite)))
                    : cluster.findVoter(request.getGroupId(), targetSite);
            long timeoutNanos = Math.min(remainingNanos, COPY_TIMEOUT_LEASES * leaseNanos);
            int copyIndex = endedCopyCount;
            scheduleLoss(copyIndex, timeoutNanos + leaseNanos / 2);
            long delayNanos = cluster.getNetwork().drawDelayNanos(clientSite, targetSite);
            if (random.drawChance(2 * lossProbability)) {
                scheduleLoss(copyIndex, random.drawLogUniform(1_000, leaseNanos));
                if (random.nextBoolean()) {
                    return;
                }
                delayNanos += random.drawLogUniform(1_000, 3 * leaseNanos);
            }
            scheduler.scheduleAfter(delayNanos, () -> {
                if (!submitCopy(
                        machine, request, timeoutNanos, response -> returnResponse(copyIndex, machine, response))) {
                    endCopy(copyIndex, () -> retryState.handleUnsentCopy("Connection refused"));
                }
            });
        }

        private void returnResponse(int copyIndex, Machine machine, Response response) {
            if (random.drawChance(lossProbability)) {
                scheduleLoss(copyIndex, random.drawLogUniform(1_000, leaseNanos));
            } else {
                scheduler.scheduleAfter(
                        cluster.getNetwork().drawDelayNanos(machine.getSite(), clientSite),
                        () -> endCopy(copyIndex, () -> retryState.handleResponse(response)));
            }
        }

        private void scheduleLoss(int copyIndex, long delayNanos) {
            scheduler.scheduleAfter(
                    delayNanos, () -> endCopy(copyIndex, () -> retryState.handleLostResponse("Connection lost")));
        }

        /** Only the first ending of a copy counts. */
        private void endCopy(int copyIndex, Supplier<RetryState.Step> reportEnding) {
            if (copyIndex != endedCopyCount) {
                return;
            }
            endedCopyCount++;
            RetryState.Step step = reportEnding.get();
            if (step == RetryState.Step.FINISH) {
                finishExecution();
                return;
            }
            if (step == RetryState.Step.TRY_NEXT_NODE) {
                targetSite = (targetSite + 1) % siteCount;
            }
            boolean backsOff = step != RetryState.Step.TRY_NEXT_NODE || targetSite == clientSite;
            scheduler.scheduleAfter(
                    backsOff ? leaseNanos / 10 + Backoff.computeDelayNanos(backoffCount++, random) : 0, this::sendCopy);
        }

        private void finishExecution() {
            Response response = retryState.getResponse();
            String ending = "client_" + retryState.getRequest().getOperationCase() + "_"
                    + (response.hasError() ? response.getError().getCode() : "success");
            endingCounts.merge(ending.toLowerCase(Locale.ROOT), 1L, Long::sum);
            if (retryState.getRequest().hasCommit()) {
                listener.onOutcome(retryState.getRequest().getGroupId(), retryState.getOutcome());
            }
            if (startGeneration == generation) {
                onResponse.accept(response);
            }
        }
    }
}
