package io.kopra.core.node;

import com.google.protobuf.ByteString;
import io.kopra.api.Limits;
import io.kopra.api.proto.Response;
import io.kopra.core.catchup.Backfiller;
import io.kopra.core.catchup.BackgroundRepair;
import io.kopra.core.catchup.BulkPacer;
import io.kopra.core.catchup.CatchUpQueries;
import io.kopra.core.catchup.LiveLatency;
import io.kopra.core.catchup.LogPageApplier;
import io.kopra.core.catchup.LogStream;
import io.kopra.core.catchup.LogStreamSource;
import io.kopra.core.catchup.OverdueCheck;
import io.kopra.core.catchup.RepairPacer;
import io.kopra.core.catchup.Repairer;
import io.kopra.core.catchup.WaitingOutboxes;
import io.kopra.core.clock.ClusterClocks;
import io.kopra.core.cluster.FailureDetector;
import io.kopra.core.cluster.LoadMonitor;
import io.kopra.core.cluster.MessageSender;
import io.kopra.core.cluster.Messenger;
import io.kopra.core.cluster.Peer;
import io.kopra.core.cluster.Standby;
import io.kopra.core.cluster.Topology;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.coordinator.BacklogReader;
import io.kopra.core.coordinator.ChangeLog;
import io.kopra.core.coordinator.LeaseGrantor;
import io.kopra.core.coordinator.LeaseHolder;
import io.kopra.core.coordinator.LongestLease;
import io.kopra.core.coordinator.PeerRecords;
import io.kopra.core.coordinator.ShardShedding;
import io.kopra.core.coordinator.Successors;
import io.kopra.core.coordinator.Takeovers;
import io.kopra.core.environment.MemoryUse;
import io.kopra.core.erasure.ErasureBarrier;
import io.kopra.core.erasure.ErasureResponder;
import io.kopra.core.erasure.ErasureSweeper;
import io.kopra.core.fork.ForkResolver;
import io.kopra.core.fork.OverwrittenEntries;
import io.kopra.core.fork.RejectedRows;
import io.kopra.core.fork.ReplicaSaver;
import io.kopra.core.fork.SavedCopies;
import io.kopra.core.fork.SavedCopyTransfers;
import io.kopra.core.paxos.Acceptor;
import io.kopra.core.paxos.BatchFollower;
import io.kopra.core.paxos.Elections;
import io.kopra.core.paxos.FullDiskBypass;
import io.kopra.core.paxos.LeaderChoice;
import io.kopra.core.paxos.Learner;
import io.kopra.core.paxos.PlacementPolicy;
import io.kopra.core.paxos.Replicator;
import io.kopra.core.paxos.Retention;
import io.kopra.core.paxos.VoteSender;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.CatchUpMessage;
import io.kopra.core.proto.GroupMessage;
import io.kopra.core.queue.NodeOutboxHost;
import io.kopra.core.queue.OutboxDispatcher;
import io.kopra.core.read.CurrentReads;
import io.kopra.core.read.ReadService;
import io.kopra.core.read.ReaderPromotion;
import io.kopra.core.replica.BatchWriter;
import io.kopra.core.replica.GroupMessenger;
import io.kopra.core.replica.LocalVoter;
import io.kopra.core.replica.RecoveredState;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaCache;
import io.kopra.core.replica.ReplicaLog;
import io.kopra.core.replica.ShardTerms;
import io.kopra.core.replica.WorkKind;
import io.kopra.core.routing.CallTable;
import io.kopra.core.routing.Forwarder;
import io.kopra.core.routing.PendingCall;
import io.kopra.core.runtime.NodeRuntime;
import io.kopra.core.scrub.ChecksumResponder;
import io.kopra.core.scrub.Scrubber;
import io.kopra.core.scrub.UploadCollector;
import io.kopra.core.scrub.ValueIndexer;
import io.kopra.core.timer.TimerScheduler;
import io.kopra.core.transaction.DeleteOnlyEntries;
import io.kopra.core.transaction.Evaluator;
import io.kopra.core.transfer.InboundStreams;
import io.kopra.core.transfer.RowFetcher;
import io.kopra.core.watch.WatchService;
import io.kopra.core.wire.Accept;
import io.kopra.core.wire.Accepted;
import io.kopra.core.wire.Applied;
import io.kopra.core.wire.BatchNotice;
import io.kopra.core.wire.Committed;
import io.kopra.core.wire.ControlMessage;
import io.kopra.core.wire.ReplicaMessage;
import io.kopra.core.wire.StableNotice;
import io.kopra.core.write.WritePipeline;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;

/** The protocol roles of a running node, wired together, and the dispatch of group messages and ticks to them. */
final class Roles {
    private final NodeRuntime runtime;
    private final LocalVoter localVoter;
    private final FailureDetector detector;
    private final ReplicaCache replicas;
    private final ReplicaLog replicaLog;
    final ChangeLog changeLog;
    final LeaseGrantor grantor;
    final LeaseHolder leases;
    final BacklogReader backlog;
    final Standby standby;
    final LiveLatency liveLatency;
    final LoadMonitor loadMonitor;
    final ShardShedding shedding;
    final Forwarder forwarder;
    final CallTable calls;
    final Router router;
    final WritePipeline writes;
    final BackgroundRepair backgroundRepair;
    final Scrubber scrubber;
    private final ValueIndexer valueIndexer;
    final SavedCopies savedCopies;
    final SavedCopyTransfers copyTransfers;
    private final RejectedRows rejectedRows;
    private final ForkResolver forkResolver;
    private final OverwrittenEntries overwrittenEntries;
    final ErasureBarrier erasureBarrier;
    private final ErasureResponder erasureResponder;
    final BulkPacer bulkPacer;
    final DeadLetterCounts deadLetters;
    final ErasureSweeper erasureSweeper;
    final OutboxDispatcher outboxes;
    final WaitingOutboxes waitingOutboxes;
    final TimerScheduler timerScheduler;

    private final BeforeImageCollector beforeImageCollector;
    private final LegacyErasureMigration legacyErasureMigration;
    private final LongestLease longestLease;
    private final ClusterClocks clocks;
    final Takeovers takeovers;
    private final Retention retention;
    final Learner learner;
    final ReplicaSaver saver;
    private final FullDiskBypass fullDiskBypass;
    private final Acceptor acceptor;
    private final BatchFollower batchFollower;
    private final Replicator replicator;
    private final Elections elections;
    private final Repairer repairer;
    private final CatchUpQueries catchUpQueries;
    private final LogStreamSource streamSource;
    final RowFetcher rowFetcher;
    private final Backfiller backfiller;
    final OverdueCheck overdueCheck;
    private final CurrentReads currentReads;
    private final PlacementPolicy placementPolicy;
    private final ReaderPromotion promotion;
    final ReadService reads;
    private final WatchService watches;

    /** The timeout of a request that names none. */
    Roles(
            NodeRuntime runtime,
            Topology topology,
            LocalVoter localVoter,
            FailureDetector detector,
            Messenger messenger,
            GroupMessenger groupMessenger,
            BatchWriter batches,
            ReplicaCache replicas,
            ReplicaLog replicaLog,
            ShardTerms terms,
            ClusterClocks clocks,
            RecoveredState recovered,
            PeerRecords peerRecords,
            long maxLeaseNanos,
            Evaluator evaluator) {
        this.runtime = runtime;
        this.localVoter = localVoter;
        this.detector = detector;
        this.replicas = replicas;
        this.replicaLog = replicaLog;
        this.clocks = clocks;
        changeLog = new ChangeLog(runtime, topology, localVoter, batches, recovered);
        grantor = new LeaseGrantor(
                runtime,
                topology,
                localVoter,
                messenger,
                batches,
                terms,
                clocks,
                changeLog,
                peerRecords,
                maxLeaseNanos);
        backlog = new BacklogReader(runtime, topology, messenger, replicas, replicaLog, peerRecords);
        leases = new LeaseHolder(
                runtime,
                topology,
                localVoter,
                detector,
                messenger,
                batches,
                replicas,
                replicaLog,
                terms,
                clocks,
                peerRecords,
                backlog);
        longestLease = new LongestLease(runtime, clocks, leases, peerRecords);
        loadMonitor = new LoadMonitor(runtime, topology, messenger, batches::getSyncWaitNanos);
        Successors successors = new Successors(runtime, topology, terms, loadMonitor);
        shedding = new ShardShedding(runtime, localVoter, loadMonitor, leases, successors);
        takeovers = new Takeovers(runtime, topology, detector, terms, leases, grantor, successors);

        retention = new Retention(runtime, localVoter, groupMessenger, batches, replicaLog, changeLog);
        liveLatency = new LiveLatency(runtime.intervals());
        RepairPacer pacer = new RepairPacer(runtime.intervals());
        learner = new Learner(
                runtime,
                groupMessenger,
                batches,
                replicaLog,
                retention,
                entryCount -> pacer.tryChargeFetch(runtime.getNowNanos(), entryCount),
                DeleteOnlyEntries::isDeleteOnly);
        VoteSender votes = new VoteSender(localVoter, messenger, batches, changeLog, grantor);
        batchFollower = new BatchFollower(runtime, localVoter, messenger, batches, replicas, votes, retention);
        acceptor = new Acceptor(
                runtime,
                localVoter,
                groupMessenger,
                batches,
                replicaLog,
                terms,
                votes,
                batchFollower,
                retention,
                learner);
        replicator = new Replicator(
                runtime,
                topology,
                localVoter,
                messenger,
                groupMessenger,
                batches,
                replicas,
                replicaLog,
                votes,
                acceptor,
                retention,
                learner,
                grantor,
                clocks);
        elections = new Elections(
                runtime, topology, localVoter, messenger, replicas, replicaLog, terms, replicator, leases);
        LeaderChoice leaderChoice = new LeaderChoice(runtime, topology, detector, terms, leases, successors);

        repairer = new Repairer(
                runtime,
                localVoter,
                groupMessenger,
                replicaLog,
                leaderChoice,
                learner,
                replicator,
                elections,
                retention);
        bulkPacer =
                new BulkPacer(runtime.timers(), runtime.environment().clock(), runtime.intervals(), batches::isBehind);
        rowFetcher = new RowFetcher(
                runtime,
                topology,
                batches,
                replicaLog,
                learner,
                retention,
                new InboundStreams(runtime, topology, messenger, batches, replicas, bulkPacer::acquireBytes));
        backfiller = new Backfiller(runtime, topology, replicas, replicaLog, rowFetcher);
        overdueCheck = new OverdueCheck(runtime, replicas);

        recovered.dirtyReplicas().forEach(overdueCheck::updateCheck);
        recovered.dirtyReplicas().stream().filter(Replica::mayHaveUnneededRows).forEach(replicas::markChanged);

        valueIndexer = new ValueIndexer(runtime, localVoter, replicas, this::submitCall);
        savedCopies = new SavedCopies(runtime, localVoter, batches, replicas);
        copyTransfers =
                new SavedCopyTransfers(runtime, batches, savedCopies, topology::getShardMap, topology.getMemberId());
        saver = new ReplicaSaver(runtime, localVoter, batches, replicas, savedCopies, copyTransfers);
        rejectedRows = new RejectedRows(
                runtime, replicas, replicaLog, saver, savedCopies, this::submitCall, this::releaseGroupPins);
        scrubber = new Scrubber(
                runtime,
                topology,
                localVoter,
                detector,
                messenger,
                groupMessenger,
                batches,
                replicas,
                new ChecksumResponder(runtime, groupMessenger, replicas, replicaLog, learner, rejectedRows),
                new UploadCollector(runtime, localVoter, replicas, valueIndexer, this::submitCall));
        forkResolver = new ForkResolver(runtime, groupMessenger, replicaLog, learner, saver, scrubber::recordFork);
        overwrittenEntries = new OverwrittenEntries(runtime, localVoter, replicaLog, saver, savedCopies, peerRecords);
        erasureBarrier = new ErasureBarrier(runtime, groupMessenger, replicas, retention, savedCopies);
        erasureResponder = new ErasureResponder(runtime, groupMessenger, batches, learner, retention);
        erasureSweeper = new ErasureSweeper(runtime, replicas, this::submitCall);
        beforeImageCollector = new BeforeImageCollector(runtime, localVoter, replicas, this::submitCall);
        legacyErasureMigration = new LegacyErasureMigration(
                runtime, localVoter, replicas, peerRecords, rowFetcher::dropPartialRows, this::submitCall);
        deadLetters = new DeadLetterCounts(runtime, topology, replicas);
        recovered.dirtyReplicas().forEach(deadLetters::updateCount);
        forwarder = new Forwarder(runtime, topology, messenger, clocks);
        currentReads = new CurrentReads(
                runtime, localVoter, messenger, groupMessenger, replicas, replicaLog, leases, replicator, repairer);
        placementPolicy = new PlacementPolicy(runtime, topology, leases, successors);
        promotion = new ReaderPromotion(runtime, localVoter, leaderChoice, placementPolicy, this::submitCall);
        fullDiskBypass = new FullDiskBypass(runtime, localVoter, replicas, retention, this::submitCall);
        standby = detector.getStandby();
        detector.setBusyCheck(loadMonitor::isClusterBusy);
        ObjLongConsumer<Replica> entryRetirer = (replica, stablePosition) -> {
            StableNotice notice = new StableNotice(replica.getGroupId(), stablePosition, 0, null);
            if (forkResolver.admitStreamNotice(replica, notice)) {
                retention.handleStableNotice(replica, notice);
            }
        };
        catchUpQueries = new CatchUpQueries(runtime, messenger);
        streamSource = new LogStreamSource(runtime, topology, messenger, replicas, entryRetirer);
        LogPageApplier pageApplier =
                new LogPageApplier(runtime, localVoter, batches, replicas, replicaLog, entryRetirer, catchUpQueries);
        outboxes = new OutboxDispatcher(
                new NodeOutboxHost(runtime, localVoter, replicas, clocks.getWallClocks(), this::submitCall),
                runtime.getAccount(MemoryUse.DELIVERIES),
                OutboxDispatcher.DEFAULT_MAX_STREAM_COUNT);
        waitingOutboxes =
                new WaitingOutboxes(replicas, outboxes::isDelivering, OutboxDispatcher::readOldestEnqueuedMillis);
        backgroundRepair = new BackgroundRepair(
                runtime,
                topology,
                localVoter,
                detector,
                batches,
                replicas,
                replicaLog,
                repairer,
                pacer,
                liveLatency,
                new LogStream(runtime, localVoter, standby, loadMonitor, pacer, catchUpQueries, pageApplier),
                rowFetcher,
                backlog,
                waitingOutboxes,
                Map.of(
                        WorkKind.RETAINED,
                        this::queryApplied,
                        WorkKind.OUTBOX,
                        this::resumeOutbox,
                        WorkKind.NON_PREFERRED_LEADER,
                        promotion::reclaimLeadership));
        reads = new ReadService(
                runtime, topology, localVoter, replicas, currentReads, leaderChoice, forwarder, repairer, promotion);
        timerScheduler = new TimerScheduler(runtime, localVoter, replicas, leaderChoice, clocks, this::submitCall);
        recovered.dirtyReplicas().forEach(timerScheduler::handleChangedReplica);
        writes = new WritePipeline(
                runtime,
                topology,
                localVoter,
                batches,
                replicas,
                elections,
                replicator,
                currentReads,
                placementPolicy,
                evaluator,
                outboxes,
                clocks.getWallClocks());
        terms.setChangeListener(writes::reviewLeadership);
        watches = new WatchService(runtime, topology, localVoter, replicaLog, leases, currentReads, repairer);
        router = new Router(
                runtime, topology, localVoter, replicas, leaderChoice, forwarder, reads, writes, watches, repairer);
        calls = new CallTable(runtime, topology, replicas, router::routeCall);
    }

    /** Executes a valid call that starts at this node. */
    void submitCall(Call call, Consumer<Response> onResponse) {
        long deadlineNanos = runtime.getNowNanos() + Limits.getTimeoutMillis(call.getRequest()) * 1_000_000;
        calls.admitCall(
                call,
                new PendingCall.Origin(localVoter.getSite(), 0, deadlineNanos, call.getClockEvidence(), null),
                onResponse);
    }

    /** Handles a message from the voter of {@code site}, who is in the same epoch as {@code voters}. */
    void handleGroupMessage(Replica replica, VoterSet voters, int site, ReplicaMessage message) {
        if (!forkResolver.admitMessage(replica, site, message)) {
            return;
        }
        overwrittenEntries.saveBeforeTrim(replica, message);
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
            case StableNotice settled -> {
                retention.handleStableNotice(replica, settled);
                if (settled.held() != null && site != localVoter.getSite()) {
                    promotion.reclaimLeadership(replica);
                }
            }
            case ControlMessage control -> handleControlMessage(replica, voters, site, control.content());
        }
    }

    /** Passes the parts of {@code notice} that concern a group outside its batch to {@code onGroupMessage}. */
    void handleNotice(MessageSender sender, BatchNotice notice, Consumer<ReplicaMessage> onGroupMessage) {
        switch (notice.content()) {
            case BatchNotice.Vote vote ->
                replicator
                        .getBatchLeader()
                        .handleVote(
                                sender,
                                notice,
                                vote,
                                replica -> placementPolicy.recordLocalRead(replica, sender.site()),
                                onGroupMessage);
            case BatchNotice.Progress.COMMITTED -> batchFollower.handleCommitted(sender, notice);
            case BatchNotice.Progress.APPLIED -> replicator.getBatchLeader().handleApplied(sender, notice);
            case BatchNotice.Settlement settlement ->
                batchFollower.handleSettlement(sender, notice, settlement, promotion::reclaimLeadership);
        }
    }

    private void handleControlMessage(Replica replica, VoterSet voters, int site, GroupMessage message) {
        switch (message.getKindCase()) {
            case PREPARE -> acceptor.handlePrepare(replica, message.getPrepare());
            case PROMISE -> elections.handlePromise(replica, site, message.getPromise());
            case REJECTED -> replicaLog.logPromiseIfHigher(replica, message.getRejected());
            case APPLIED_QUERY -> retention.handleAppliedQuery(replica, site, message.getAppliedQuery());
            case FETCH -> {
                fullDiskBypass.handleFetch(replica, message.getFetch());
                repairer.handleFetch(replica, site, message.getFetch());
            }
            case LEARN -> {
                learner.handleLearn(
                        replica, voters, site, message.getHistoryPoint().getHasRows(), message.getLearn());
                repairer.requestElectionIfRefused(replica, message.getLearn());
            }
            case POSITION_QUERY -> currentReads.handleQuery(replica, site, message.getPositionQuery());
            case POSITION_REPLY -> currentReads.handleReply(replica, voters, site, message.getPositionReply());
            case ERASURE_QUERY -> erasureResponder.handleQuery(replica, voters, site, message.getErasureQuery());
            case ERASURE_REPLY -> erasureBarrier.handleReply(replica, site, message.getErasureReply());
            case SCRUB -> scrubber.handleMessage(replica, site, message.getScrub());
            case FORK, KIND_NOT_SET -> {}
        }
    }

    void handleCatchUpMessage(Peer peer, long shardMapVersion, CatchUpMessage message) {
        switch (message.getKindCase()) {
            case PAGE_QUERY -> streamSource.handlePageQuery(peer, shardMapVersion, message);
            case APPLIED_QUERY -> streamSource.handleAppliedQuery(peer, shardMapVersion, message);
            case STABLE_NOTICE -> streamSource.handleStableNotice(shardMapVersion, message.getStableNotice());
            case PAGE, APPLIED_REPLY -> catchUpQueries.handleReply(message);
            case KIND_NOT_SET -> {}
        }
    }

    /** Lets each role that waits on the replica act on its new state. */
    void handleChangedReplica(Replica replica) {
        if (replica.hasRoleState()) {
            elections.advanceElection(replica);
            writes.advanceWrites(replica);
            currentReads.advanceWaiters(replica);
            rowFetcher.advanceTransfer(replica);
            backgroundRepair.advanceRepair(replica);
        }
        backfiller.handleChangedReplica(replica);
        if (replica.mayHaveUnneededRows()) {
            rowFetcher.dropPartialRows(replica);
        }
        advanceOutbox(replica);
        timerScheduler.handleChangedReplica(replica);
        watches.advanceWatches(replica);
        deadLetters.updateCount(replica);
        valueIndexer.advanceIndex(replica);
        overdueCheck.updateCheck(replica);
        replicas.evictIfCold(replica);
    }

    /** A full site that is down or still reading its backlog would only report that it is behind. */
    private void queryApplied(Replica replica) {
        VoterSet voters = localVoter.getVoters(replica);
        retention.queryAppliedIfDecidable(replica, voters, grantor.findCaughtUpSites(voters));
    }

    private void resumeOutbox(Replica replica) {
        repairer.ensureLeader(replica);
        advanceOutbox(replica);
    }

    private void advanceOutbox(Replica replica) {
        if (WorkKind.OUTBOX.isIn(replica.getWorkKinds()) && localVoter.isLeading(replica)) {
            long position = replica.getCommitPosition();
            ByteString effects = position < replica.getFirstHeapPosition()
                    ? null
                    : replica.getEntry(position).getEffects();
            outboxes.handleCommit(replica.getGroupId(), replica.getState(), position, effects);
        } else if (replica.hasHadWork(WorkKind.OUTBOX)) {
            outboxes.stopDelivery(replica.getGroupId());
        }
    }

    /** Runs the periodic work. It visits only the groups that have work in progress. */
    private void releaseGroupPins(String groupId) {
        reads.releaseGroupPins(groupId);
    }

    void runTick() {
        boolean hasSentHeartbeats = detector.runTick();
        changeLog.persistOverdueAccepts();
        grantor.expireGrants();
        longestLease.runTick();
        shedding.runTick(hasSentHeartbeats);
        if (hasSentHeartbeats) {
            clocks.sendProbes();
            takeovers.updateTakeovers();
            leases.requestLeases();
        }
        forwarder.expireForwards();
        calls.expireCalls();
        bulkPacer.updateRate(liveLatency::pollPressure);
        elections.retryElections();
        replicator.retryReplications();
        batchFollower.expireBatches();
        writes.retryWrites();
        currentReads.retryWaiters();
        reads.releaseIdleState();
        watches.expireWatches();
        rowFetcher.retryTransfers();
        backfiller.runTick();
        overdueCheck.runDueChecks();
        liveLatency.sampleWrites(localVoter.topology(), runtime.events(), runtime.getNowNanos());
        backgroundRepair.resumeWork();
        timerScheduler.runTick(loadMonitor, liveLatency);
        forkResolver.runTick();
        overwrittenEntries.runTick();
        rejectedRows.runTick();
        savedCopies.runTick(this::submitCall);
        scrubber.runTick();
        erasureBarrier.runTick();
        erasureResponder.runTick();
        erasureSweeper.runTick();
        beforeImageCollector.runTick();
        legacyErasureMigration.runTick();
        deadLetters.runTick();
        router.getLoadSampler().rotateWindowIfDue(runtime.getNowNanos());
    }
}
