package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.cluster.Violation.requireTrue;

import io.kopra.api.proto.Consistency;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.NodeState;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.ReadRequest;
import io.kopra.api.proto.ReplicaStatus;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.Scan;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.GroupMessage;
import io.kopra.core.proto.Placement;
import io.kopra.core.proto.WalBatch;
import io.kopra.core.wire.RecordCodec;
import io.kopra.testkit.simulation.cluster.ClusterObserver;
import io.kopra.testkit.simulation.cluster.ClusterSettings;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.cluster.Messages;
import io.kopra.testkit.simulation.cluster.Scheduler;
import io.kopra.testkit.simulation.cluster.SeededRandom;
import io.kopra.testkit.simulation.cluster.SimulatedClock;
import io.kopra.testkit.simulation.cluster.SimulatedCluster;
import io.kopra.testkit.simulation.cluster.Violation;
import io.kopra.testkit.simulation.workload.Action;
import io.kopra.testkit.simulation.workload.Ledger;
import io.kopra.testkit.simulation.workload.SimulatedClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Checks that a cluster makes progress once enough of it is healthy. Bounds are in lease durations. */
final class LivenessChecker {
    /** Frames that a fault held back take up to 4 lease durations, and stalled syncs and jobs as long again. */
    private static final int PROGRESS_TIMEOUT_LEASES = 20;

    private static final int CONVERGENCE_TIMEOUT_LEASES = 60;
    private static final int QUIET_LEASES = 3;
    private static final int DUE_SOON_LEASES = 2;

    /** Convergence waits for the timers that are due within this time. */
    private static final Duration TIMER_HORIZON = Duration.ofHours(1);

    /** An unused pin expires after 10 minutes on its node's clock, which may run 5% slow. */
    private static final Duration PIN_EXPIRY = Duration.ofSeconds(632);

    private final Testbed testbed;
    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final long leaseNanos;
    private long lastActivityNanos;
    private String lastActiveGroupId = "";

    LivenessChecker(Testbed testbed) {
        this.testbed = testbed;
        this.cluster = testbed.cluster();
        this.scheduler = cluster.getScheduler();
        this.leaseNanos = cluster.getSettings().getLeaseNanos();
        cluster.addObserver(new ClusterObserver() {
            @Override
            public void onFrameSent(Machine sender, Machine receiver, Frame frame) {
                cluster.getNetwork().getExpander().listMessages(frame).stream()
                        .filter(message -> Messages.classifyMessage(message) != GroupMessage.KindCase.SCRUB)
                        .findFirst()
                        .ifPresent(message -> recordActivity(message.groupId()));
            }

            // With one site, a group's messages stay inside its node, and only the WAL shows them.
            @Override
            public void onBatchDurable(Machine machine, long sequence, WalBatch records) {
                RecordCodec.readRecords(records).forEach(record -> recordActivity(record.getGroupId()));
            }
        });
    }

    private void recordActivity(String groupId) {
        lastActivityNanos = scheduler.getNowNanos();
        lastActiveGroupId = groupId;
    }

    /** Checks that each group commits and serves a current read for a client in one of {@code healthySites}. */
    void checkProgress(List<String> groupIds, List<Integer> healthySites, SeededRandom random) {
        List<Request> requests = new ArrayList<>();
        for (String groupId : groupIds) {
            requests.add(createWrite(groupId));
            requests.add(Request.newBuilder()
                    .setGroupId(groupId)
                    .setRead(Ledger.createRead(Consistency.CURRENT))
                    .build());
        }
        executeRequests(requests, () -> random.drawElement(healthySites));
    }

    /**
     * Checks that each of {@code machines} serves the group's current reads, and then its commits, with no client that tries
     * another node. Timers and messages have no such client either.
     */
    void checkProgressAtEachNode(String groupId, List<Machine> machines) {
        Request read = Request.newBuilder()
                .setGroupId(groupId)
                .setRead(Ledger.createRead(Consistency.CURRENT))
                .build();
        machines.forEach(machine -> repeatRequest(machine, () -> read));
        machines.forEach(machine -> repeatRequest(machine, () -> createWrite(groupId)));
    }

    private void repeatRequest(Machine machine, Supplier<Request> requestFactory) {
        long deadlineNanos = scheduler.getNowNanos() + PROGRESS_TIMEOUT_LEASES * leaseNanos;
        while (true) {
            Request request = requestFactory.get();
            List<Response> responses = new ArrayList<>();
            long timeoutNanos = SimulatedClient.COPY_TIMEOUT_LEASES * leaseNanos;
            if (testbed.client().submitCopy(machine, request, timeoutNanos, responses::add)
                    && scheduler.runUntil(() -> !responses.isEmpty(), timeoutNanos + leaseNanos)
                    && !responses.getFirst().hasError()) {
                return;
            }
            requireTrue(
                    scheduler.getNowNanos() < deadlineNanos,
                    "node progress",
                    "%s fails every %s of %s, the last with %s",
                    machine,
                    request.getOperationCase(),
                    request.getGroupId(),
                    responses.stream().map(Trace::formatMessage).toList());
            scheduler.runFor(leaseNanos / 2);
        }
    }

    /** Returns whether {@link #checkTimersFire} would wait for a timer of the group. */
    boolean hasTimerDueSoon(String groupId) {
        return hasTimerDueBy(groupId, computeDueSoonMillis());
    }

    /** Checks that the groups fire the timers that are due soon within one timeout, with no request to help them. */
    void checkTimersFire(List<String> groupIds) {
        long endMillis = computeDueSoonMillis();
        long deadlineNanos = scheduler.getNowNanos() + (DUE_SOON_LEASES + PROGRESS_TIMEOUT_LEASES) * leaseNanos;
        for (String groupId : groupIds) {
            requireTrue(
                    scheduler.runUntil(
                            () -> !hasTimerDueBy(groupId, endMillis), deadlineNanos - scheduler.getNowNanos()),
                    "timer progress",
                    "%s has not fired an overdue timer after %d lease durations",
                    groupId,
                    PROGRESS_TIMEOUT_LEASES);
        }
    }

    private long computeDueSoonMillis() {
        return SimulatedClock.computeTrueWallMillis(scheduler)
                + Duration.ofNanos(DUE_SOON_LEASES * leaseNanos).toMillis();
    }

    private boolean hasTimerDueBy(String groupId, long endMillis) {
        long dueMillis = testbed.checker().findNextDueMillis(groupId);
        return dueMillis != 0 && dueMillis <= endMillis;
    }

    /**
     * Checks that a healthy cluster repairs every group and then falls silent, with no request to help it. Only then
     * does it look at the replicas, because that loads them.
     */
    void checkConvergence(List<String> groupIds) {
        lastActivityNanos = scheduler.getNowNanos();
        for (int leaseCount = 0; ; leaseCount++) {
            scheduler.runFor(leaseNanos);
            String activity = findActivity(groupIds);
            if (activity == null) {
                break;
            }
            requireTrue(
                    leaseCount < CONVERGENCE_TIMEOUT_LEASES,
                    "convergence",
                    "After %d lease durations, %s",
                    leaseCount,
                    activity);
        }
        testbed.checker().recordConvergence();
        groupIds.forEach(this::checkReplicas);
        testbed.checker().checkQueuesDrained();
        testbed.checker().checkAnswered(request -> !request.hasWatch());
        // A watch sends no messages while it waits for its timeout.
        scheduler.runUntil(
                () -> !testbed.checker().hasPendingCalls(), (SimulatedClient.COPY_TIMEOUT_LEASES + 1) * leaseNanos);
        testbed.checker().checkAnswered(_ -> true);
    }

    /** Reads every row of every group at every site, for the safety checks to compare with the model. */
    void auditRows(List<String> groupIds) {
        testbed.checker().checkDiscardedCommits();
        for (Machine machine : cluster.getMachines()) {
            Violation.requireTrue(
                    machine.sumCounters().getOrDefault("history_conflicts", 0L) == 0
                            || testbed.checker().hasPermittedLoss(),
                    "false fork",
                    "%s has found a fork, although no loss was permitted",
                    machine);
        }
        for (int site : cluster.getSettings().topology().listSites()) {
            ReadRequest.Builder read = Ledger.createRead(Consistency.CURRENT)
                    .addQueries(Query.newBuilder().setScan(Scan.getDefaultInstance()))
                    .addQueries(Query.newBuilder().setScanDeadLetters(Scan.getDefaultInstance()))
                    .addQueries(Query.newBuilder().setScanTimers(Scan.getDefaultInstance()));
            executeRequests(
                    groupIds.stream()
                            .map(groupId -> Request.newBuilder()
                                    .setGroupId(groupId)
                                    .setRead(read)
                                    .build())
                            .toList(),
                    () -> site);
        }
    }

    /** Checks that an idle cluster closes every store snapshot, since an open one keeps obsolete rows on the disk. */
    void checkSnapshotsClosed() {
        scheduler.runFor(PIN_EXPIRY.toNanos());
        for (Member member : cluster.getMembership().getLatestMap().getMembersList()) {
            Machine machine = cluster.getMachine(member);
            IntSupplier openCount = machine.getHardware().store::getOpenSnapshotCount;
            requireTrue(
                    scheduler.runUntil(() -> openCount.getAsInt() == 0, PROGRESS_TIMEOUT_LEASES * leaseNanos),
                    "snapshot leak",
                    "%s keeps %d store snapshots open",
                    machine,
                    openCount.getAsInt());
        }
    }

    private void executeRequests(List<Request> requests, IntSupplier drawSite) {
        Set<Request> unanswered = new HashSet<>(requests);
        long timeoutNanos = PROGRESS_TIMEOUT_LEASES * leaseNanos;
        long deadlineNanos = scheduler.getNowNanos() + timeoutNanos;
        for (Request request : requests) {
            executeRequest(drawSite.getAsInt(), request, deadlineNanos, () -> unanswered.remove(request));
        }
        requireTrue(
                scheduler.runUntil(unanswered::isEmpty, 2 * timeoutNanos),
                "progress",
                "%d requests never ended",
                unanswered.size());
    }

    private void executeRequest(int site, Request request, long deadlineNanos, Runnable onSuccess) {
        testbed.client().executeRequest(site, request, deadlineNanos - scheduler.getNowNanos(), response -> {
            // A wall clock that was a year ahead can leave the id of a resend too old. A new write must then succeed.
            if (response.getError().getCode() == ErrorCode.TRANSACTION_ID_TOO_OLD
                    && scheduler.getNowNanos() < deadlineNanos) {
                executeRequest(site, createWrite(request.getGroupId()), deadlineNanos, onSuccess);
                return;
            }
            requireTrue(
                    !response.hasError(),
                    "progress",
                    "A %s of %s from site %s ended with %s: %s",
                    request.getOperationCase(),
                    request.getGroupId(),
                    ClusterSettings.Topology.formatSiteName(site),
                    response.getError().getCode(),
                    response.getError().getMessage());
            onSuccess.run();
        });
    }

    private Request createWrite(String groupId) {
        Action action = testbed.registry().createAction();
        return Request.newBuilder()
                .setGroupId(groupId)
                .setCommit(
                        testbed.client().createCommit(action.id()).setConditionalWrite(action.encodeConditionalWrite()))
                .build();
    }

    /** Returns what shows that repair is not over, or null. */
    private @Nullable String findActivity(List<String> groupIds) {
        for (String groupId : groupIds) {
            long dueMillis = testbed.checker().findNextDueMillis(groupId);
            long delayMillis = dueMillis - SimulatedClock.computeTrueWallMillis(scheduler);
            if (dueMillis != 0 && delayMillis < TIMER_HORIZON.toMillis()) {
                return "%s has a pending timer that is due in %d ms".formatted(groupId, delayMillis);
            }
        }
        for (Member member : cluster.getMembership().getLatestMap().getMembersList()) {
            Machine machine = cluster.getMachine(member);
            NodeStatus status = machine.getStatus();
            if (status == null || status.getState() != NodeState.RUNNING) {
                return machine + " is not running";
            }
            if (status.getLaggingGroupCount() > 0 || status.getOutboxGroupCount() > 0) {
                return "%s has laggingGroupCount=%d, outboxGroupCount=%d"
                        .formatted(machine, status.getLaggingGroupCount(), status.getOutboxGroupCount());
            }
            if (status.getPeersList().stream().anyMatch(peer -> peer.getIsSuspected() || peer.getIsRelayed())) {
                return machine + " suspects a peer or relays to it";
            }
        }
        boolean isQuiet = scheduler.getNowNanos() - lastActivityNanos >= QUIET_LEASES * leaseNanos;
        return isQuiet ? null : "nodes still send messages or log records about " + lastActiveGroupId;
    }

    private void checkReplicas(String groupId) {
        long position = testbed.checker().getChosenPosition(groupId);
        Placement placement = testbed.checker().getChosenPlacement(groupId);
        Set<Long> checksums = new HashSet<>();
        for (int site : cluster.getSettings().topology().listSites()) {
            Machine machine = cluster.findVoter(groupId, site);
            ReplicaStatus replica = describeReplica(machine, groupId);
            boolean isFull = ((placement.getFullSites() | placement.getPromotedSites()) >> site & 1) != 0;
            // A witness is left out of entries that keep the placement. It must have every other one, and retain none.
            long lowestPosition = isFull ? position : testbed.checker().getLastPlacementChangePosition(groupId);
            long lastPosition = replica.getLastPosition();
            if (lastPosition < lowestPosition
                    || lastPosition > position
                    || replica.getCommitPosition() != replica.getLastPosition()
                    || replica.getStablePosition() != replica.getLastPosition()
                    || replica.getMarkedPosition() != 0
                    || (isFull && replica.getOutboxMessageCount() != 0)
                    || (position > 0 && replica.getHasRows() != isFull)) {
                throw new Violation(
                        "convergence",
                        "%s is chosen through position %d, and %s (isFull=%s) has %s"
                                .formatted(groupId, position, machine, isFull, Trace.formatMessage(replica)));
            }
            if (isFull) {
                checksums.add(replica.getChecksum());
            }
        }
        requireTrue(
                checksums.size() <= 1,
                "replica checksum",
                "The full replicas of %s differ at position %d",
                groupId,
                position);
    }

    ReplicaStatus describeReplica(Machine machine, String groupId) {
        List<ReplicaStatus> statuses = new ArrayList<>();
        machine.runOnNode(node -> node.describeReplica(groupId, true, statuses::add));
        requireTrue(
                scheduler.runUntil(() -> !statuses.isEmpty(), leaseNanos),
                "progress",
                "%s does not describe %s",
                machine,
                groupId);
        return statuses.getFirst();
    }
}
