package io.kopra.testkit.simulation.check;

import io.kopra.api.Shards;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import io.kopra.client.CommitOutcome;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.GroupRecord;
import io.kopra.core.proto.GroupState;
import io.kopra.core.proto.NodeMessage;
import io.kopra.core.proto.Placement;
import io.kopra.core.proto.Route;
import io.kopra.core.proto.WalBatch;
import io.kopra.core.wire.Accept;
import io.kopra.core.wire.RecordCodec;
import io.kopra.core.wire.ReplicaMessage;
import io.kopra.testkit.simulation.cluster.ClusterObserver;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.cluster.MembershipHistory;
import io.kopra.testkit.simulation.cluster.NoticeExpander;
import io.kopra.testkit.simulation.cluster.SimulatedCluster;
import io.kopra.testkit.simulation.cluster.Violation;
import io.kopra.testkit.simulation.workload.ActionRegistry;
import io.kopra.testkit.simulation.workload.SimulatedClient;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Routes everything that leaves a node to the checks of its group. */
public final class SafetyChecker implements ClusterObserver, SimulatedClient.OutcomeListener {
    private record GroupChecks(
            ConsensusChecker consensus,
            GroupHistory history,
            ResponseChecker responses,
            DataOrderChecker dataOrder,
            PositionOrderChecker positionOrder) {}

    private record PendingCall(
            Machine machine, Request request, long floorPosition, long floorCount, long floorClientPosition) {}

    private final List<ShardEpochs> epochsByShard;
    private final GrantTracker grantTracker;
    private final NoticeExpander expander;
    private final ActionRegistry registry;
    private final TermChecker termChecker = new TermChecker();
    private final RequestIdChecker requestIdChecker = new RequestIdChecker();
    private final ChangeListChecker changeListChecker = new ChangeListChecker(
            this::getLatestRecord,
            (memberId, groupId, accept) -> getChecks(groupId).consensus.isHeld(memberId, accept));
    private final QueueChecker queueChecker = new QueueChecker();
    private final Map<String, GroupChecks> checksByGroupId = new HashMap<>();
    private final SortedMap<Long, PendingCall> pendingCalls = new TreeMap<>();

    /** By member and WAL sequence. */
    private final Map<Integer, NavigableMap<Long, ShardMap>> durableMaps = new HashMap<>();

    public SafetyChecker(SimulatedCluster cluster, ActionRegistry registry) {
        this.expander = cluster.getNetwork().getExpander();
        this.grantTracker = new GrantTracker(cluster.getSettings().timing().maxClockDrift());
        this.epochsByShard = cluster.getMembership().getLatestMap().getShardsList().stream()
                .map(ShardEpochs::new)
                .toList();
        this.registry = registry;
    }

    /** A batch does not order its map and its records. A voter's votes count in the older epoch, which is the stricter. */
    @Override
    public void onBatchDurable(Machine machine, long sequence, WalBatch records) {
        int memberId = machine.getData().getMemberId();
        List<ShardMap> savedMaps = MembershipHistory.listSavedMaps(records);
        savedMaps.forEach(savedMap -> adoptMap(memberId, savedMap, epochs -> epochs.getVotingEpoch(memberId) == 0));
        for (GroupRecord record : RecordCodec.readRecords(records)) {
            ConsensusChecker consensus = getChecks(record.getGroupId()).consensus;
            consensus.saveImage(memberId, sequence);
            consensus.checkDurableRecord(memberId, record);
            if (record.hasAccepted()) {
                changeListChecker.recordDurableAccept(memberId, sequence, record.getGroupId(), record.getAccepted());
                termChecker.checkAccept(
                        memberId,
                        Shards.computeShard(record.getGroupId(), epochsByShard.size()),
                        record.getAccepted().getBallot());
            }
        }
        termChecker.recordDurableBatch(memberId, sequence, records);
        savedMaps.forEach(savedMap -> adoptMap(memberId, savedMap, _ -> true));
        savedMaps.forEach(savedMap ->
                durableMaps.computeIfAbsent(memberId, _ -> new TreeMap<>()).put(sequence, savedMap));
        for (int shard : records.getDroppedShardsList()) {
            checksByGroupId.forEach((groupId, checks) -> {
                if (Shards.computeShard(groupId, epochsByShard.size()) == shard) {
                    checks.consensus.saveImage(memberId, sequence);
                    checks.consensus.dropVoter(memberId);
                }
            });
        }
    }

    @Override
    public void onBatchesLost(Machine machine, long lastSequence) {
        int memberId = machine.getData().getMemberId();
        // Only this case equals a torn write. After any other loss, the node must fetch its votes from its peers.
        if (machine.hasSyncWatermark() && machine.getData().getObservedSequence() <= lastSequence) {
            for (GroupChecks checks : checksByGroupId.values()) {
                checks.consensus.revokeUnobservedVotes(memberId, lastSequence);
                checks.history.truncateEntries(checks.consensus.getChosenPosition());
            }
        }
        checksByGroupId.values().forEach(checks -> checks.consensus.rollBackImage(memberId, lastSequence));
        termChecker.rollBackTerms(memberId, lastSequence);
        NavigableMap<Long, ShardMap> maps = Objects.requireNonNull(durableMaps.get(memberId));
        maps.tailMap(lastSequence + 1).clear();
        adoptMap(memberId, Objects.requireNonNull(maps.lastEntry()).getValue(), _ -> true);
    }

    private void adoptMap(int memberId, ShardMap shardMap, Predicate<ShardEpochs> shardFilter) {
        for (int shard = 0; shard < epochsByShard.size(); shard++) {
            ShardEpochs epochs = epochsByShard.get(shard);
            epochs.addRecord(shardMap.getShards(shard));
            if (shardFilter.test(epochs)) {
                epochs.recordAdoption(memberId, shardMap.getShards(shard).getEpoch());
            }
        }
    }

    @Override
    public void onFrameSent(Machine sender, Machine receiver, Frame frame) {
        if (frame.getRoute() != Route.FROM_RELAY) {
            grantTracker.recordFrame(sender, frame);
            frame.getNodeMessagesList()
                    .forEach(message -> termChecker.checkReportedTerms(
                            frame.getSenderMemberId(), message.getLeaseReply().getTerms()));
            List<ReplicaMessage> messages = expander.listMessages(frame);
            requestIdChecker.checkFrame(frame, messages);
            for (ReplicaMessage message : messages) {
                getChecks(message.groupId()).consensus.checkSentMessage(frame.getSenderMemberId(), message);
            }
            changeListChecker.recordAttachedMap(frame);
            frame.getNodeMessagesList().stream()
                    .filter(NodeMessage::hasLeaseReply)
                    .forEach(message -> changeListChecker.checkReply(frame, message.getLeaseReply()));
        }
    }

    @Override
    public void onFrameDelivered(Machine receiver, Frame frame) {
        for (ReplicaMessage message : ReplicaMessage.decodeMessages(frame)) {
            if (message instanceof Accept accept && frame.getRoute() != Route.TO_RELAY) {
                changeListChecker.recordDeliveredAccept(frame.getReceiverMemberId(), accept);
            }
        }
    }

    @Override
    public void onCallSubmitted(Machine machine, Call call) {
        Request request = OffsetChecker.removeOffsets(call.getRequest());
        GroupChecks checks = getChecks(request.getGroupId());
        pendingCalls.put(
                request.getRequestId(),
                new PendingCall(
                        machine,
                        request,
                        checks.responses.recordRequest(request),
                        checks.dataOrder.recordRequest(request),
                        checks.positionOrder.getHighestPosition()));
    }

    @Override
    public void onCallAnswered(Machine machine, Call call, Response response) {
        Request request = call.getRequest();
        PendingCall pending = pendingCalls.remove(request.getRequestId());
        if (pending == null || response.getRequestId() != request.getRequestId()) {
            throw new Violation(
                    "one response",
                    "%s answers request %d twice, or with another id".formatted(machine, request.getRequestId()));
        }
        GroupChecks checks = getChecks(request.getGroupId());
        if (!OffsetChecker.checkResponse(request, response)) {
            Response logResponse = OffsetChecker.removeOffsets(response);
            checks.responses.checkResponse(pending.request, pending.floorPosition, logResponse);
            checks.dataOrder.checkResponse(pending.request, pending.floorCount, logResponse);
        }
        checks.positionOrder.checkResponse(request, pending.floorClientPosition, response);
    }

    @Override
    public void onProcessStopped(Machine machine) {
        grantTracker.recordStop(machine);
        changeListChecker.recordStop(machine.getData().getMemberId());
        pendingCalls.values().removeIf(call -> call.machine.equals(machine));
    }

    @Override
    public void onOutcome(String groupId, CommitOutcome outcome) {
        if (outcome instanceof CommitOutcome.Refused refused) {
            getChecks(groupId)
                    .history
                    .recordRefusal(
                            ActionRegistry.decodeId(refused.transactionId().bytes()),
                            refused.error().getCode());
        }
    }

    /** Notes that a script has altered the group's rows on {@code machine}, which may then discard them once. */
    public void recordAlteredRows(Machine machine, String groupId) {
        getChecks(groupId).consensus.recordAlteredRows(machine.getData().getMemberId());
    }

    /** Returns the last position that a majority has durably accepted in one ballot. */
    public long getChosenPosition(String groupId) {
        return getChecks(groupId).history.getLastPosition();
    }

    public Placement getChosenPlacement(String groupId) {
        return getChecks(groupId)
                .history
                .getVersion(getChosenPosition(groupId))
                .state()
                .getPlacement();
    }

    /** Returns the last chosen position whose entry changed the placement or deleted or recreated the group, or 0. */
    public long getLastPlacementChangePosition(String groupId) {
        GroupHistory history = getChecks(groupId).history;
        long position = getChosenPosition(groupId);
        for (; position > 0; position--) {
            GroupState state = history.getVersion(position).state();
            GroupState previous = history.getVersion(position - 1).state();
            if (!state.getPlacement().equals(previous.getPlacement())
                    || state.getIsDeleted() != previous.getIsDeleted()) {
                break;
            }
        }
        return position;
    }

    /** Returns the position of the commit or message {@code id}, or 0 if it has taken no effect. */
    public long findPosition(String groupId, long id) {
        return getChecks(groupId).history.findPosition(id);
    }

    public boolean hasPendingCalls() {
        return !pendingCalls.isEmpty();
    }

    public void checkQueuesDrained() {
        queueChecker.checkDrained();
    }

    /** Checks that every request that {@code requestFilter} selects has had its response. */
    public void checkAnswered(Predicate<Request> requestFilter) {
        pendingCalls.forEach((requestId, call) -> Violation.requireTrue(
                !requestFilter.test(call.request),
                "one response",
                "%s never answered request %d on %s",
                call.machine,
                requestId,
                call.request.getGroupId()));
    }

    private Shard getLatestRecord(String groupId) {
        return epochsByShard
                .get(Shards.computeShard(groupId, epochsByShard.size()))
                .getLatestRecord();
    }

    private GroupChecks getChecks(String groupId) {
        return checksByGroupId.computeIfAbsent(groupId, _ -> {
            GroupHistory history = new GroupHistory(groupId, registry, queueChecker);
            ShardEpochs epochs = epochsByShard.get(Shards.computeShard(groupId, epochsByShard.size()));
            CommitRuleChecker commitRule = new CommitRuleChecker(
                    groupId,
                    epochs.getLatestRecord().getMemberIdsCount(),
                    site -> grantTracker.captureGrants(epochs, site));
            ConsensusChecker consensus = new ConsensusChecker(groupId, epochs, commitRule, entry -> {
                if (!groupId.startsWith(Shards.SYSTEM_GROUP_PREFIX)) {
                    history.appendEntry(DecodedEntry.decodeEntry(entry));
                }
            });
            return new GroupChecks(
                    consensus,
                    history,
                    new ResponseChecker(groupId, consensus, history, registry),
                    new DataOrderChecker(groupId),
                    new PositionOrderChecker(groupId));
        });
    }
}
