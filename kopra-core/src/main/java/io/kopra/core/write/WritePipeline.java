package io.kopra.core.write;

import com.google.protobuf.ByteString;
import io.kopra.api.HistoryIds;
import io.kopra.api.KopraException;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.RequestError;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.RestoreChunk;
import io.kopra.core.clock.WallClocks;
import io.kopra.core.cluster.Peer;
import io.kopra.core.cluster.Topology;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.environment.Clock;
import io.kopra.core.environment.Workers;
import io.kopra.core.execution.CrashSuspicion;
import io.kopra.core.execution.JobQueue;
import io.kopra.core.execution.LargeWrites;
import io.kopra.core.model.Ballots;
import io.kopra.core.model.ClusterVersions;
import io.kopra.core.model.GroupExistence;
import io.kopra.core.model.HiddenEntries;
import io.kopra.core.model.HistoryChain;
import io.kopra.core.model.HistoryPoints;
import io.kopra.core.model.Placements;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.model.SiteSets;
import io.kopra.core.paxos.Elections;
import io.kopra.core.paxos.PlacementPolicy;
import io.kopra.core.paxos.Replicator;
import io.kopra.core.proto.Ballot;
import io.kopra.core.proto.Entry;
import io.kopra.core.proto.GroupState;
import io.kopra.core.proto.Placement;
import io.kopra.core.queue.HandlerTimeouts;
import io.kopra.core.queue.OutboxDispatcher;
import io.kopra.core.read.CurrentReads;
import io.kopra.core.replica.ActiveGroups;
import io.kopra.core.replica.BatchWriter;
import io.kopra.core.replica.HeapTails;
import io.kopra.core.replica.LocalVoter;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaCache;
import io.kopra.core.replica.RowOverlay;
import io.kopra.core.replica.RowView;
import io.kopra.core.routing.CallStage;
import io.kopra.core.routing.LoadSampler;
import io.kopra.core.routing.PendingCall;
import io.kopra.core.runtime.EventCounts;
import io.kopra.core.runtime.NodeRuntime;
import io.kopra.core.transaction.BackupCuts;
import io.kopra.core.transaction.EvaluationContext;
import io.kopra.core.transaction.Evaluator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes each write from its arrival at the leader to its response. One job at a time evaluates a group's waiting writes
 * against the end of its log, so a busy group commits many entries per round trip.
 */
public final class WritePipeline {
    private static final int MAX_WAITING_CALLS = 4096;
    private static final int MAX_CALLS_PER_JOB = 512;

    /** No entry is added to a tail of this size. That bounds the size of a Promise and of a resent Accept. */
    private static final int MAX_TAIL_BYTES = 8 << 20;

    private final NodeRuntime runtime;
    private final Topology topology;
    private final LocalVoter localVoter;
    private final BatchWriter batches;
    private final ReplicaCache replicas;
    private final Elections elections;
    private final Replicator replicator;
    private final CurrentReads currentReads;
    private final PlacementPolicy policy;
    private final Evaluator evaluator;
    private final OutboxDispatcher outboxes;
    private final WallClocks wallClocks;
    private final ActiveGroups<WriteQueue> queues = new ActiveGroups<>();
    private final LargeWrites largeWrites;
    private final CrashSuspicion crashSuspicion;
    private final HandlerTimeouts handlerTimeouts = new HandlerTimeouts();
    private final LoadSampler conflictSampler = new LoadSampler();

    public WritePipeline(
            NodeRuntime runtime,
            Topology topology,
            LocalVoter localVoter,
            BatchWriter batches,
            ReplicaCache replicas,
            Elections elections,
            Replicator replicator,
            CurrentReads currentReads,
            PlacementPolicy policy,
            Evaluator evaluator,
            OutboxDispatcher outboxes,
            WallClocks wallClocks) {
        this.runtime = runtime;
        this.topology = topology;
        this.localVoter = localVoter;
        this.batches = batches;
        this.replicas = replicas;
        this.elections = elections;
        this.replicator = replicator;
        this.currentReads = currentReads;
        this.policy = policy;
        this.evaluator = evaluator;
        this.outboxes = outboxes;
        this.wallClocks = wallClocks;
        largeWrites = new LargeWrites(
                JobQueue.createForLargeJobs("large writes", runtime),
                runtime.timers(),
                runtime.events(),
                runtime.environment().clock());
        crashSuspicion = new CrashSuspicion(topology, runtime.environment().clock(), localVoter.incarnation() > 1);
    }

    /** Queues a write for a group that this node should lead, and starts an election if it does not. */
    public void submitWrite(Replica replica, PendingCall call) {
        if (replicas.getTails().isFull(replica, isLargeWrite(replica, call))) {
            runtime.countEvent(EventCounts.Event.OVERLOAD_REFUSALS);
            call.refuseForNodeOverload("The voters cannot keep up with the bytes of this leader's writes");
            return;
        }
        WriteQueue queue = queues.findState(replica);
        if (queue == null) {
            if (!replicator.getWriteWindow().tryAdmitWrite(call.getCall(), queues.getGroupCount())
                    && !ShardRecords.isSystemGroup(replica.getGroupId())) {
                runtime.countEvent(EventCounts.Event.OVERLOAD_REFUSALS);
                call.refuseForNodeOverload("The voters cannot keep up with this leader's writes");
                return;
            }
            queue = new WriteQueue();
            queues.putState(replica, queue);
        }
        call.enterStage(queue.ballot == null ? CallStage.AWAITING_ELECTION : CallStage.AWAITING_EVALUATION);
        if (queue.turns != null && queue.turns.tryFinishTurn(call)) {
            queue.waitingCalls.addFirst(call);
        } else if (queue.waitingCalls.size() >= MAX_WAITING_CALLS) {
            runtime.countEvent(EventCounts.Event.OVERLOAD_REFUSALS);
            call.sendError(ErrorCode.OVERLOADED, "%d writes already wait for the group".formatted(MAX_WAITING_CALLS));
        } else if (batches.isBacklogged()) {
            runtime.countEvent(EventCounts.Event.OVERLOAD_REFUSALS);
            call.refuseForNodeOverload("The leader's disk cannot keep up");
        } else {
            queue.waitingCalls.add(call);
        }
        elections.startElection(replica, true);
        advanceWrites(replica);
    }

    /** A write that needs an election also makes the group's tail one of this node's own. */
    private boolean isLargeWrite(Replica replica, PendingCall call) {
        return call.getCall().getSerializedSize() >= HeapTails.LARGE_TAIL_BYTES
                || (HeapTails.hasLargeTail(replica) && !localVoter.isLeading(replica));
    }

    /** Returns the sampler of the commits that are refused as stale. */
    public LoadSampler getConflictSampler() {
        return conflictSampler;
    }

    public int countWaitingWrites(Replica replica) {
        WriteQueue queue = queues.findState(replica);
        return queue == null ? 0 : queue.waitingCalls.size() + queue.replies.size();
    }

    /** Moves the group's writes through every stage that the replica's state now allows. */
    public void advanceWrites(Replica replica) {
        WriteQueue queue = queues.findState(replica);
        if (queue == null || (queue.ballot == null && elections.isPending(replica))) {
            return;
        }
        if (queue.ballot == null) {
            queue.ballot = replica.getPromisedBallot();
            queue.waitingCalls.forEach(call -> call.enterStage(CallStage.AWAITING_EVALUATION));
        }
        if (!isLeadingIn(replica, queue.ballot)) {
            queues.removeState(replica);
            if (queue.job != null) {
                releasePermitLater(queue.job);
            }
            queue.abandonWrites();
            return;
        }
        VoterSet voters = localVoter.getVoters(replica);
        if (queue.job != null && queue.job.isFinished) {
            finishJob(replica, queue, queue.job);
        }
        sendReplies(replica, voters, queue);
        if (queue.job == null
                && (queue.turns == null || !queue.turns.advanceTurns(replica, voters, !queue.waitingCalls.isEmpty()))) {
            startJob(replica, voters, queue);
        }
        if (queue.isIdle()) {
            queues.removeState(replica);
        }
    }

    /** Any number of jobs may have started before the tails were full. Those that end later run again once there is space. */
    private void finishJob(Replica replica, WriteQueue queue, EvaluationJob job) {
        int entryBytes = job.measureUnreservedEntry(queue.largeCall != null && queue.largeCall.hasOutgrownPermit());
        boolean isLarge = entryBytes >= HeapTails.LARGE_TAIL_BYTES;
        if (entryBytes > 0 && replicas.getTails().isFull(replica, isLarge)) {
            // The next run starts with all the units of this one, so it is discarded again only if it needs more.
            long permitBytes = Math.max(entryBytes, job.getFinalPermitBytes());
            queue.largeCall = isLarge
                    ? new WriteQueue.LargeCall(job.getInputs().getFirst().call(), permitBytes, false)
                    : null;
            queue.overlay = null;
            proposeResults(replica, queue, job, List.of());
        } else {
            queue.largeCall = job.getLargeCall();
            proposeResults(replica, queue, job, job.getResults());
        }
    }

    /** Has the writes that a new term has fenced abandoned in this iteration, so that they go to the new leader at once. */
    public void reviewLeadership() {
        queues.visitStates((replica, _) -> replicas.markChanged(replica));
    }

    private boolean isLeadingIn(Replica replica, Ballot ballot) {
        return localVoter.isLeading(replica) && Ballots.isSame(ballot, replica.getPromisedBallot());
    }

    private void startJob(Replica replica, VoterSet voters, WriteQueue queue) {
        // While a majority is in doubt, writes wait. They can then be refused, instead of being left undecided.
        if (queue.waitingCalls.isEmpty() || !voters.hasResponsiveMajority() || batches.isBacklogged()) {
            return;
        }
        long maxBytes = MAX_TAIL_BYTES - replicator.getTailBytes(replica);
        PendingCall firstCall = queue.waitingCalls.element();
        if (maxBytes <= 0
                || replicas.getTails()
                        .isFull(replica, isLargeWrite(replica, firstCall) || queue.needsLargePermit(firstCall))) {
            return;
        }
        JobQueue.Permit permit =
                queue.grantedPermit == null ? largeWrites.createPermit(firstCall.getCall()) : queue.grantedPermit;
        if (queue.needsLargePermit(firstCall) && !permit.tryAcquire(queue.computePermitBytes(firstCall))) {
            awaitPermit(replica, queue, permit);
            return;
        }
        List<EvaluationJob.Input> inputs = new ArrayList<>(Math.min(queue.waitingCalls.size(), MAX_CALLS_PER_JOB));
        Placement placement = takeInputs(replica, voters, queue, permit, inputs);
        if (inputs.isEmpty()) {
            if (permit.isHeld()) {
                runtime.timers().scheduleAfter(0, permit::release);
            }
            return;
        }
        RowOverlay overlay = prepareOverlay(replica, queue);
        RowView rows = new RowView(runtime.environment().storage().acquireSnapshot(), replica.getGroupKey(), overlay);
        long wallMillis = runtime.environment().clock().getWallMillis();
        EvaluationContext start = new EvaluationContext(
                replica.getLastPosition(),
                new EvaluationContext.Proposer(
                        localVoter.hashProposer(replica),
                        localVoter.getShardOffset(replica),
                        voters.getRecord().getResetToken(),
                        runtime.getNowNanos()),
                createState(replica, placement),
                rows,
                wallMillis,
                wallClocks.getLastConfirmedMillis());
        EvaluationJob job = new EvaluationJob(
                evaluator,
                inputs,
                rows,
                overlay,
                start,
                maxBytes,
                permit,
                largeWrites.getProcedurePermit(firstCall.getCall(), permit));
        job.creationPlacement =
                findCreationPlacement(replica, voters, inputs.getFirst().call(), placement);
        queue.job = job;
        queue.grantedPermit = null;
        submitJob(replica, job);
    }

    private void proposeEmptyEntry(Replica replica, Placement placement) {
        long previousId = replica.getLastHistoryId();
        GroupState.Builder state = createState(replica, placement).toBuilder()
                .setHistoryId(HistoryChain.computeEntryId(
                        previousId, localVoter.hashProposer(replica), Placements.encodeSites(placement)))
                .clearBallotHash();
        if (!ShardRecords.isSystemGroup(replica.getGroupId())) {
            if (replica.getLastPosition() <= state.getHiddenEntryCount()) {
                // The group stays at position 0.
                HiddenEntries.hideEntry(state, HistoryIds.NONE);
            } else if (changesOnlyReaders(replica.getLatestPlacement(), placement)) {
                HiddenEntries.hideEntry(
                        state,
                        HiddenEntries.convertToVisibleId(previousId, replica.getStateAt(replica.getLastPosition())));
            }
        }
        proposeEntries(
                replica,
                List.of(Entry.newBuilder()
                        .setState(state)
                        .setPreviousHistoryId(previousId)
                        .build()));
    }

    private static boolean changesOnlyReaders(Placement previous, Placement next) {
        return previous.getReaderSites() != next.getReaderSites()
                && previous.toBuilder()
                        .setReaderSites(next.getReaderSites())
                        .build()
                        .equals(next);
    }

    private void proposeEntries(Replica replica, List<Entry> entries) {
        HistoryChain.checkEntries(replica.getGroupId(), replica.getLastHistoryId(), entries);
        replicator.proposeEntries(replica, entries);
    }

    private void awaitPermit(Replica replica, WriteQueue queue, JobQueue.Permit permit) {
        if (queue.permitWaiter != null && !queue.permitWaiter.isDone()) {
            return;
        }
        queue.permitWaiter = queue.waitingCalls.element();
        permit.awaitGrant(queue.permitWaiter, queue.computePermitBytes(queue.permitWaiter), () -> {
            queue.permitWaiter = null;
            queue.grantedPermit = permit;
            advanceWrites(replica);
            if (queue.grantedPermit != null) {
                queue.grantedPermit = null;
                permit.release();
            }
        });
    }

    /** An abandoned job may never finish. The release starts other groups' jobs, so it must not nest in this group's step. */
    private void releasePermitLater(EvaluationJob job) {
        runtime.timers().scheduleAfter(0, job::releasePermit);
    }

    private void submitJob(Replica replica, EvaluationJob job) {
        Consumer<EvaluationJob> onFinished = _ -> {
            job.isFinished = true;
            largeWrites.finishJob(job.getInputs().getFirst().call().getCall(), job::releasePermit);
            if (replica.isPinned()) {
                replicas.markChanged(replica);
            }
        };
        Workers workers = runtime.environment().workers();
        Clock clock = runtime.environment().clock();
        Supplier<EvaluationJob> evaluation = () -> job.evaluateCalls(clock.getThreadClock());
        if (job.isShort()) {
            workers.submitShortJob(evaluation, onFinished);
        } else if (job.isLarge()) {
            workers.submitJob(evaluation, onFinished);
        } else {
            workers.submitInlineableJob(evaluation, onFinished);
        }
    }

    /** Moves the next run of waiting calls to {@code inputs}, and returns the placement that their entries get. */
    private Placement takeInputs(
            Replica replica,
            VoterSet voters,
            WriteQueue queue,
            JobQueue.Permit permit,
            List<EvaluationJob.Input> inputs) {
        // The shard map may use the disk reserve, since adding a node is a remedy for full disks.
        boolean hasSpace = (!runtime.isDiskFull() && voters.hasWritableMajority(false))
                || ShardRecords.isSystemGroup(replica.getGroupId());
        boolean hasLargePermit = permit.isHeld();
        // A part of a permit covers one call. A job has one placement for a group's first write.
        int maxCallCount = (hasLargePermit && !permit.isWhole()) || isUnwritten(replica) ? 1 : MAX_CALLS_PER_JOB;
        while (!queue.waitingCalls.isEmpty() && inputs.size() < maxCallCount) {
            PendingCall call = queue.waitingCalls.element();
            CommitRequest commit = call.getRequest().getCommit();
            boolean setsPlacement = commit.hasSetPlacement() || call.getCall().hasPlacementRefresh();
            if (((setsPlacement || LargeWrites.isBulkWrite(call.getCall())) && !inputs.isEmpty())
                    || (!hasLargePermit && queue.needsLargePermit(call))) {
                break;
            }
            queue.waitingCalls.remove();
            if (call.isDone()) {
                continue;
            }
            if (call.getCall().hasPlacementRefresh()) {
                proposePlacement(replica, voters, queue, call);
            } else if (setsPlacement) {
                return takePlacementInput(replica, voters, call, inputs);
            } else if (!hasSpace && lacksWalSpace(voters, call)) {
                // An entry that stays undecided would block the group's current reads.
                call.sendError(
                        ErrorCode.DISK_FULL,
                        "Too few of the group's voters have the disk space to log a write of this size, which even a delete needs");
            } else if (!hasSpace
                    && BackupCuts.maySaveRows(
                            call.getCall(), topology.getShardMap().getBackup())) {
                call.sendError(
                        ErrorCode.DISK_FULL,
                        "Too few of the group's voters have free disk space, and even a delete would copy its rows for the running"
                                + " backup. Wait until that ends, or run `kopra backup cancel`");
            } else if (hasSpace || Evaluator.isDeleteOnly(call.getCall())) {
                addInput(inputs, call, handlerTimeouts.findRefusal(call.getCall()));
                if (queue.turns != null && !commit.hasBasePosition()) {
                    queue.turns.recordOtherWrite();
                }
            } else {
                call.sendError(
                        ErrorCode.DISK_FULL,
                        "Too few of the group's voters have free disk space; only deletes are accepted");
            }
        }
        return replica.getLastPosition() == 0 && !inputs.isEmpty()
                ? policy.chooseFirstPlacement(
                        replica, voters, findClientSiteName(inputs.getFirst().call()))
                : policy.choosePlacement(replica, voters);
    }

    /** Twice the size of the call leaves space for the headers of its entry, and for the other records of its batch. */
    private boolean lacksWalSpace(VoterSet voters, PendingCall call) {
        return voters.hasExhaustedMajority(
                runtime.environment().storage().getWalCapacityBytes(),
                2L * call.getCall().getSerializedSize());
    }

    private static boolean isUnwritten(Replica replica) {
        return GroupExistence.isUnwritten(replica.getStateAt(replica.getLastPosition()));
    }

    /**
     * Returns the placement that the group gets if {@code call} is its first write, or null for {@code placement}. Entries that wrote
     * nothing may have assigned that one, with the home at another client's site.
     */
    private @Nullable Placement findCreationPlacement(
            Replica replica, VoterSet voters, PendingCall call, Placement placement) {
        if (replica.getLastPosition() == 0
                || !isUnwritten(replica)
                || call.getRequest().getCommit().hasSetPlacement()) {
            return null;
        }
        RestoreChunk chunk = call.getRequest().getCommit().getRestoreChunk();
        if (chunk.getIsClusterRestore() && chunk.getIsFromOtherGroup()) {
            // The restore has set the backup's placement.
            return null;
        }
        Placement firstPlacement = policy.chooseFirstPlacement(replica, voters, findClientSiteName(call));
        return firstPlacement.getHomeSite() == placement.getHomeSite() ? null : firstPlacement;
    }

    /** A node on standby forwards its clients' commits, also those that create groups. */
    private String findClientSiteName(PendingCall call) {
        String siteName = call.getRequest().getCommit().getRedirectingSite();
        return siteName.isEmpty() ? topology.getSiteName(call.getOrigin().site()) : siteName;
    }

    private Placement takePlacementInput(
            Replica replica, VoterSet voters, PendingCall call, List<EvaluationJob.Input> inputs) {
        try {
            Placement placement = policy.resolvePlacement(
                    replica, voters, call.getRequest().getCommit().getSetPlacement());
            addInput(inputs, call, null);
            return placement;
        } catch (KopraException e) {
            addInput(inputs, call, e.getError());
            return policy.choosePlacement(replica, voters);
        }
    }

    private void addInput(List<EvaluationJob.Input> inputs, PendingCall call, @Nullable RequestError refusal) {
        call.setMayTakeEffect(true);
        call.enterStage(CallStage.EVALUATING);
        inputs.add(new EvaluationJob.Input(
                call, outboxes.attachReceipts(call.getCall()), refusal, crashSuspicion.isSuspected(call.getCall())));
    }

    private void proposePlacement(Replica replica, VoterSet voters, WriteQueue queue, PendingCall call) {
        Placement placement = policy.choosePlacement(replica, voters);
        boolean isChanged = !placement.equals(replica.getLatestPlacement());
        if (isChanged || call.getCall().getPlacementRefresh().getIsForced()) {
            proposeEmptyEntry(replica, placement);
        }
        queue.replies.add(new WriteQueue.Reply(call, Response.getDefaultInstance(), replica.getLastPosition(), true));
        replicas.markChanged(replica);
    }

    private GroupState createState(Replica replica, Placement placement) {
        GroupState state = BackupCuts.adoptBackupState(
                replica.getStateAt(replica.getLastPosition()),
                replica.getLastPosition(),
                topology.getShardMap().getBackup());
        int presentSites = localVoter.getVoters(replica).selectSites(Peer::isKnownResponsive);
        state = HistoryPoints.recordOutages(
                state, replica.getLastPosition() + 1, (SiteSets.of(topology.getSiteCount()) - 1) & ~presentSites);
        long generation = ShardRecords.getGeneration(topology.getShardMap().getShards(replica.getShard()));
        if (state.getShardGeneration() != generation
                && runtime.clusterVersion().isAtLeast(ClusterVersions.RELEASE_0_7)) {
            state = HistoryPoints.recordGenerationStart(state, replica.getLastPosition() + 1, generation);
        }
        return state.getPlacement().equals(placement) && state.getShardGeneration() == generation
                ? state
                : state.toBuilder()
                        .setPlacement(placement)
                        .setShardGeneration(generation)
                        .build();
    }

    /** Returns an overlay that reaches the end of the log. It is rebuilt when most of it has reached the store. */
    private static RowOverlay prepareOverlay(Replica replica, WriteQueue queue) {
        long neededCount = replica.countUnwrittenEffects() + replica.getLastPosition() - replica.getCommitPosition();
        if (queue.overlay == null || queue.overlay.getEffectsCount() > 3 * neededCount) {
            List<ByteString> effects = replica.copyUnwrittenEffects();
            for (long position = replica.getCommitPosition() + 1; position <= replica.getLastPosition(); position++) {
                effects.add(replica.getEntry(position).getEffects());
            }
            queue.overlay = new RowOverlay(effects);
        }
        return queue.overlay;
    }

    private void proposeResults(
            Replica replica, WriteQueue queue, EvaluationJob job, List<EvaluationJob.Result> results) {
        queue.job = null;
        List<Entry> entries = new ArrayList<>(results.size());
        for (int index = 0; index < results.size(); index++) {
            PendingCall call = job.getInputs().get(index).call();
            Response response = results.get(index).response();
            Entry entry = results.get(index).entry();
            if (entry != null) {
                entries.add(entry);
            }
            long position = replica.getLastPosition() + entries.size();
            call.setMayTakeEffect(entry != null);
            call.enterStage(CallStage.REPLICATING);
            if (response.getError().getCode() == ErrorCode.STALE_POSITION) {
                conflictSampler.countRequest(replica.getGroupId());
            } else if (response.getError().getCode() == ErrorCode.PROCEDURE_TIMEOUT) {
                handlerTimeouts.recordTimeout(call.getCall());
            } else if (response.getError().getIsRetryable()) {
                handlerTimeouts.recordDeferral(call.getCall());
            }
            if (entry != null || !tryAwaitTurn(queue, call, response, position)) {
                queue.replies.add(new WriteQueue.Reply(call, response, position, entry != null));
            } else {
                call.enterStage(CallStage.AWAITING_TURN);
            }
        }
        queue.requeueInputs(
                job.getInputs().subList(results.size(), job.getInputs().size()));
        if (!entries.isEmpty()) {
            proposeEntries(replica, entries);
        }
    }

    private boolean tryAwaitTurn(WriteQueue queue, PendingCall call, Response response, long logPosition) {
        CommitRequest commit = call.getRequest().getCommit();
        if (!commit.getRequestsTurn()
                || response.getError().getCode() != ErrorCode.STALE_POSITION
                || Long.compareUnsigned(commit.getBasePosition(), response.getPosition()) >= 0) {
            return false;
        }
        if (queue.turns == null) {
            queue.turns = new CommitReservationQueue(runtime, localVoter, this::sendAnswer);
        }
        return queue.turns.tryAddWaiter(call, response, logPosition);
    }

    private void sendReplies(Replica replica, VoterSet voters, WriteQueue queue) {
        while (!queue.replies.isEmpty() && queue.replies.element().position() <= replica.getCommitPosition()) {
            WriteQueue.Reply reply = queue.replies.remove();
            if (reply.hasEntry()) {
                reply.call().sendResponse(reply.response());
            } else {
                sendAnswer(replica, voters, reply.call(), reply.response());
            }
        }
    }

    /** No entry proves that this node still led when it evaluated the write, so the answer is a current read. */
    private void sendAnswer(Replica replica, VoterSet voters, PendingCall call, Response response) {
        Ballot ballot = replica.getPromisedBallot();
        currentReads.awaitCurrent(replica, voters, call, () -> {
            if (isLeadingIn(replica, ballot)) {
                call.sendResponse(response);
            } else {
                call.routeAgain();
            }
        });
    }

    /** Abandons overdue procedures, and resumes the groups that wait for time or for the disk. Called once per tick. */
    public void retryWrites() {
        conflictSampler.rotateWindowIfDue(runtime.getNowNanos());
        crashSuspicion.observePeers();
        largeWrites.updateWriteRate();
        largeWrites.removeExpiredWaiters();
        replicator.getWriteWindow().adjustLimit(queues.getGroupCount());
        queues.visitStates((replica, queue) -> {
            queue.removeFinishedCalls();
            EvaluationJob job = queue.job;
            if (job != null && !job.isFinished && queue.ballot != null && isLeadingIn(replica, queue.ballot)) {
                abandonIfOverdue(replica, queue, job);
            }
            replicas.markChanged(replica);
        });
    }

    private void abandonIfOverdue(Replica replica, WriteQueue queue, EvaluationJob job) {
        Duration timeout = runtime.settings().timing().procedureTimeout();
        EvaluationJob.OverdueInput input =
                job.findOverdueInput(runtime.intervals().getTickNanos(), timeout.toNanos());
        if (input == null) {
            return;
        }
        job.abandonJob();
        releasePermitLater(job);
        queue.overlay = null;
        proposeResults(replica, queue, job, job.getResults().subList(0, input.index()));
        PendingCall call = queue.waitingCalls.remove();
        if (input.isStalled()) {
            runtime.countEvent(EventCounts.Event.OVERLOAD_REFUSALS);
            call.refuseForNodeOverload("The write made no progress on the leader for %d ms"
                    .formatted(EvaluationTimer.STALL_FACTOR * timeout.toMillis()));
        } else {
            handlerTimeouts.recordTimeout(call.getCall());
            call.sendError(
                    ErrorCode.PROCEDURE_TIMEOUT, "The procedure ran for over %d ms".formatted(timeout.toMillis()));
        }
    }
}
