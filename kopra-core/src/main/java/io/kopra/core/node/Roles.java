package io.kopra.core.node;

import io.kopra.api.proto.Response;
import io.kopra.core.catchup.BackgroundRepair;
import io.kopra.core.catchup.OverdueCheck;
import io.kopra.core.catchup.RepairPacer;
import io.kopra.core.catchup.Repairer;
import io.kopra.core.catchup.SnapshotReceiver;
import io.kopra.core.catchup.SnapshotSender;
import io.kopra.core.clock.ClusterClocks;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.coordinator.BacklogReader;
import io.kopra.core.coordinator.ChangeLog;
import io.kopra.core.coordinator.LeaseGrantor;
import io.kopra.core.coordinator.LeaseHolder;
import io.kopra.core.coordinator.PeerRecords;
import io.kopra.core.coordinator.Takeovers;
import io.kopra.core.paxos.Acceptor;
import io.kopra.core.paxos.Elections;
import io.kopra.core.paxos.LeaderChoice;
import io.kopra.core.paxos.Learner;
import io.kopra.core.paxos.PlacementPolicy;
import io.kopra.core.paxos.Replicator;
import io.kopra.core.paxos.Retention;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.GroupMessage;
import io.kopra.core.queue.NodeOutboxHost;
import io.kopra.core.queue.OutboxDispatcher;
import io.kopra.core.read.CurrentReads;
import io.kopra.core.read.ReadService;
import io.kopra.core.read.ReaderPromotion;
import io.kopra.core.replica.NodeContext;
import io.kopra.core.replica.RecoveredState;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.WorkKind;
import io.kopra.core.routing.CallTable;
import io.kopra.core.routing.Forwarder;
import io.kopra.core.routing.PendingCall;
import io.kopra.core.scrub.Scrubber;
import io.kopra.core.scrub.UploadCollector;
import io.kopra.core.transaction.Evaluator;
import io.kopra.core.watch.WatchService;
import io.kopra.core.wire.Accept;
import io.kopra.core.wire.Accepted;
import io.kopra.core.wire.Applied;
import io.kopra.core.wire.Committed;
import io.kopra.core.wire.ControlMessage;
import io.kopra.core.wire.ReplicaMessage;
import io.kopra.core.wire.Settled;
import io.kopra.core.write.WritePipeline;
import java.util.Map;
import java.util.function.Consumer;

/** The protocol roles of a running node, wired together, and the dispatch of group messages and ticks to them. */
final class Roles {
    final NodeContext context;
    final ChangeLog changeLog;
    final LeaseGrantor grantor;
    final LeaseHolder leases;
    final BacklogReader backlog;
    final Forwarder forwarder;
    final CallTable calls;
    final Router router;
    final WritePipeline writes;
    final BackgroundRepair backgroundRepair;
    final Scrubber scrubber;
    final DeadLetterCounts deadLetters;
    final OutboxDispatcher outboxes;

    private final ClusterClocks clocks;
    private final Takeovers takeovers;
    private final Retention retention;
    private final Learner learner;
    private final Acceptor acceptor;
    private final Replicator replicator;
    private final Elections elections;
    private final Repairer repairer;
    private final SnapshotSender snapshotSender;
    private final SnapshotReceiver snapshotReceiver;
    private final OverdueCheck overdueCheck;
    private final CurrentReads currentReads;
    private final PlacementPolicy placementPolicy;
    private final ReaderPromotion promotion;
    private final ReadService reads;
    private final WatchService watches;

    /** The timeout of a request that names none. */
    private static final int DEFAULT_TIMEOUT_MILLIS = 10_000;

    Roles(
            NodeContext context,
            ClusterClocks clocks,
            RecoveredState recovered,
            PeerRecords peerRecords,
            long maxLeaseNanos,
            Evaluator evaluator) {
        this.context = context;
        this.clocks = clocks;
        changeLog = new ChangeLog(context, recovered);
        grantor = new LeaseGrantor(context, clocks, changeLog, peerRecords, maxLeaseNanos);
        backlog = new BacklogReader(context, peerRecords);
        leases = new LeaseHolder(context, clocks, peerRecords, backlog);
        takeovers = new Takeovers(context, leases, grantor);

        retention = new Retention(context);
        RepairPacer pacer = new RepairPacer(context.getIntervals());
        learner =
                new Learner(context, retention, entryCount -> pacer.tryChargeFetch(context.getNowNanos(), entryCount));
        acceptor = new Acceptor(context, changeLog, grantor, retention, learner);
        replicator = new Replicator(context, acceptor, retention, learner, grantor, clocks);
        elections = new Elections(context, replicator, leases);
        LeaderChoice leaderChoice = new LeaderChoice(context, leases);

        repairer = new Repairer(context, leaderChoice, learner, replicator, elections, retention);
        snapshotSender = new SnapshotSender(context);
        snapshotReceiver = new SnapshotReceiver(context, learner, retention);
        overdueCheck = new OverdueCheck(context);

        recovered.dirtyReplicas().forEach(overdueCheck::updateCheck);

        scrubber = new Scrubber(context, new UploadCollector(context, this::submitCall));
        deadLetters = new DeadLetterCounts(context);
        recovered.dirtyReplicas().forEach(deadLetters::updateCount);
        forwarder = new Forwarder(context, clocks);
        currentReads = new CurrentReads(context, leases, replicator, repairer);
        placementPolicy = new PlacementPolicy(context, leases);
        promotion = new ReaderPromotion(context, leaderChoice, placementPolicy, this::submitCall);
        backgroundRepair = new BackgroundRepair(
                context,
                repairer,
                pacer,
                snapshotReceiver,
                backlog,
                Map.of(
                        WorkKind.RETAINED,
                        this::queryApplied,
                        WorkKind.OUTBOX,
                        this::resumeOutbox,
                        WorkKind.NON_PREFERRED_LEADER,
                        promotion::reclaimLeadership));
        reads = new ReadService(context, currentReads, leaderChoice, forwarder, repairer, promotion);
        outboxes = new OutboxDispatcher(
                new NodeOutboxHost(context, this::submitCall),
                context.runtime().settings().capacity().maxBufferedBytes() / 2,
                OutboxDispatcher.DEFAULT_MAX_STREAM_COUNT);
        writes = new WritePipeline(context, elections, replicator, currentReads, placementPolicy, evaluator, outboxes);
        watches = new WatchService(context, leases, currentReads, repairer);
        router = new Router(context, leaderChoice, forwarder, reads, writes, watches, repairer);
        calls = new CallTable(context, router::routeCall);
    }

    /** Executes a valid call that starts at this node. */
    void submitCall(Call call, Consumer<Response> onResponse) {
        long timeoutMillis = Integer.toUnsignedLong(call.getRequest().getTimeoutMillis());
        long deadlineNanos =
                context.getNowNanos() + (timeoutMillis == 0 ? DEFAULT_TIMEOUT_MILLIS : timeoutMillis) * 1_000_000;
        calls.admitCall(
                call, new PendingCall.Origin(context.getSite(), 0, deadlineNanos, call.getClockEvidence()), onResponse);
    }

    /** Handles a message from the voter of {@code site}, who is in the same epoch as {@code voters}. */
    void handleGroupMessage(Replica replica, VoterSet voters, int site, ReplicaMessage message) {
        switch (message) {
            case Accept accept -> acceptor.handleAccept(replica, accept);
            case Accepted accepted -> {
                if (accepted.hasServedRead()) {
                    placementPolicy.recordLocalRead(replica, site);
                }
                replicator.handleAccepted(replica, site, accepted);
            }
            case Committed committed -> acceptor.handleCommitted(replica, committed);
            case Applied applied -> {
                retention.recordApplied(replica, voters, site, applied);
                if (!replicator.advanceReplication(replica)) {
                    retention.announceStablePosition(replica, voters);
                }
            }
            case Settled settled -> {
                acceptor.handleSettled(replica, settled);
                if (settled.held() != null && site != context.getSite()) {
                    promotion.reclaimLeadership(replica);
                }
            }
            case ControlMessage control -> handleControlMessage(replica, voters, site, control.content());
        }
    }

    private void handleControlMessage(Replica replica, VoterSet voters, int site, GroupMessage message) {
        switch (message.getKindCase()) {
            case PREPARE -> acceptor.handlePrepare(replica, message.getPrepare());
            case PROMISE -> elections.handlePromise(replica, site, message.getPromise());
            case REJECTED -> context.replicaLog().logPromiseIfHigher(replica, message.getRejected());
            case APPLIED_QUERY -> retention.handleAppliedQuery(replica, site, message.getAppliedQuery());
            case FETCH -> repairer.handleFetch(replica, site, message.getFetch());
            case LEARN -> learner.handleLearn(replica, site, message.getLearn());
            case POSITION_QUERY -> currentReads.handleQuery(replica, site, message.getPositionQuery());
            case POSITION_REPLY -> currentReads.handleReply(replica, voters, site, message.getPositionReply());
            case SNAPSHOT_REQUEST -> snapshotSender.handleRequest(replica, site, message.getSnapshotRequest());
            case SNAPSHOT_CHUNK -> snapshotReceiver.handleChunk(replica, site, message.getSnapshotChunk());
            case SCRUB -> scrubber.handleMessage(replica, site, message.getScrub());
            case KIND_NOT_SET -> {}
        }
    }

    /** Lets each role that waits on the replica act on its new state. */
    void handleChangedReplica(Replica replica) {
        if (replica.isPinned()) {
            elections.advanceElection(replica);
            writes.advanceWrites(replica);
            currentReads.advanceWaiters(replica);
            snapshotReceiver.advanceTransfer(replica);
            backgroundRepair.advanceRepair(replica);
        }
        advanceOutbox(replica);
        watches.advanceWatches(replica);
        deadLetters.updateCount(replica);
        overdueCheck.updateCheck(replica);
        context.replicas().evictIfCold(replica);
    }

    /** A full site that is down or still reading its backlog would only report that it is behind. */
    private void queryApplied(Replica replica) {
        VoterSet voters = context.getVoters(replica);
        retention.queryAppliedIfDecidable(replica, voters, grantor.findCaughtUpSites(voters));
    }

    private void resumeOutbox(Replica replica) {
        repairer.ensureLeader(replica);
        advanceOutbox(replica);
    }

    private void advanceOutbox(Replica replica) {
        if (WorkKind.OUTBOX.isIn(replica.getWorkKinds()) && context.isLeading(replica)) {
            outboxes.handleCommit(replica.getGroupId(), replica.getState());
        } else {
            outboxes.stopDelivery(replica.getGroupId());
        }
    }

    /** Runs the periodic work. It visits only the groups that have work in progress. */
    void runTick() {
        boolean hasSentHeartbeats = context.detector().runTick();
        changeLog.settleAccepts();
        grantor.expireGrants();
        if (hasSentHeartbeats) {
            clocks.sendProbes();
            takeovers.updateTakeovers();
            leases.requestLeases();
        }
        forwarder.expireForwards();
        calls.expireCalls();
        elections.retryElections();
        replicator.retryReplications();
        writes.retryWrites();
        currentReads.retryWaiters();
        reads.releaseIdleState();
        watches.expireWatches();
        snapshotReceiver.retryTransfers();
        overdueCheck.runDueChecks();
        backgroundRepair.resumeWork();
        scrubber.runTick();
        deadLetters.runTick();
        router.getLoadSampler().rotateWindowIfDue(context.getNowNanos());
    }
}
