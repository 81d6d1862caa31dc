package io.kopra.testkit.simulation.check;

import com.google.common.collect.BiMap;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.HashBiMap;
import com.google.common.collect.Maps;
import com.google.common.collect.Table;
import io.kopra.api.KeyRanges;
import io.kopra.api.Shards;
import io.kopra.api.proto.Consistency;
import io.kopra.api.proto.KeyRange;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import io.kopra.client.CommitOutcome;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.CopyReply;
import io.kopra.core.proto.CopyRequest;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.GroupRecord;
import io.kopra.core.proto.Handshake;
import io.kopra.core.proto.ListedHeader;
import io.kopra.core.proto.NodeMessage;
import io.kopra.core.proto.Placement;
import io.kopra.core.proto.Route;
import io.kopra.core.proto.ScrubRecord;
import io.kopra.core.proto.WalBatch;
import io.kopra.core.replica.StoreKeys;
import io.kopra.core.wire.Accept;
import io.kopra.core.wire.Accepted;
import io.kopra.core.wire.Applied;
import io.kopra.core.wire.Committed;
import io.kopra.core.wire.ControlMessage;
import io.kopra.core.wire.RecordCodec;
import io.kopra.core.wire.ReplicaMessage;
import io.kopra.core.wire.StableNotice;
import io.kopra.testkit.simulation.cluster.ClusterObserver;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.cluster.MembershipHistory;
import io.kopra.testkit.simulation.cluster.NoticeExpander;
import io.kopra.testkit.simulation.cluster.PermittedLoss;
import io.kopra.testkit.simulation.cluster.SimulatedCluster;
import io.kopra.testkit.simulation.cluster.Violation;
import io.kopra.testkit.simulation.cluster.WipeCause;
import io.kopra.testkit.simulation.workload.ActionRegistry;
import io.kopra.testkit.simulation.workload.Ledger;
import io.kopra.testkit.simulation.workload.SimulatedClient;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Routes everything that leaves a node to the checks of its group. */
public final class SafetyChecker implements ClusterObserver, SimulatedClient.OutcomeListener {
    private record GroupChecks(
            HistoryTree tree,
            ConsensusChecker consensus,
            GroupHistory history,
            ResponseChecker responses,
            DataOrderChecker dataOrder,
            ResetTokenChecker resetTokens,
            ForkChecker forks,
            DiscardChecker discards,
            PendingDiscards pendingDiscards) {}

    private record PendingCall(Machine machine, Request request, ResponseChecker.Arrival arrival) {}

    private static final List<Query> LEDGER_QUERIES =
            Ledger.createRead(Consistency.CURRENT).getQueriesList();

    private final List<ShardEpochs> epochsByShard;
    private final List<ShardResets> resetsByShard;
    private final MembershipHistory membership;
    private final GrantTracker grantTracker;
    private final NoticeExpander expander;
    private final ActionRegistry registry;
    private final boolean countsAllDisks;
    private final BooleanSupplier countsTails;
    private final TermChecker termChecker = new TermChecker();
    private final RequestIdChecker requestIdChecker = new RequestIdChecker();
    private final ChangeListChecker changeListChecker = new ChangeListChecker(
            this::getLatestRecord,
            (memberId, groupId, accept) -> getChecks(groupId).consensus.isHeld(memberId, accept));
    private final QueueChecker queueChecker = new QueueChecker();
    private final SavedCopyTracker savedCopies = new SavedCopyTracker();
    private final TimerChecker timerChecker;
    private final Map<String, GroupChecks> checksByGroupId = new HashMap<>();
    private final SortedMap<Long, PendingCall> pendingCalls = new TreeMap<>();

    /** By member and WAL sequence. */
    private final Map<Integer, NavigableMap<Long, ShardMap>> durableMaps = new HashMap<>();

    private final BiMap<Integer, Machine> machinesByDiskId = HashBiMap.create();
    private final Set<Machine> emptyMachines = new HashSet<>();
    /** By the address of its sender and its id, the groups of each request with {@code get_headers}. */
    private final Table<String, Long, List<String>> comparedGroupIds = HashBasedTable.create();

    /** The disks with a durable decision to discard them. Their nodes answer as empty ones. */
    private final Set<Integer> discardingIds = new HashSet<>();

    private int lastAliasId;

    public SafetyChecker(SimulatedCluster cluster, ActionRegistry registry) {
        this.expander = cluster.getNetwork().getExpander();
        this.membership = cluster.getMembership();
        this.grantTracker = new GrantTracker(cluster.getSettings().timing().maxClockDrift());
        this.epochsByShard = cluster.getMembership().getLatestMap().getShardsList().stream()
                .map(record -> new ShardEpochs(record, cluster::isForcedToStart))
                .toList();
        this.resetsByShard = epochsByShard.stream().map(_ -> new ShardResets()).toList();
        this.registry = registry;
        this.countsAllDisks = cluster.countsAllDisks();
        this.countsTails = cluster::countsTails;
        this.timerChecker = new TimerChecker(() -> computeMajorityMillis(cluster));
    }

    /** Returns the highest time that a wall clock in each of a majority of the sites has shown. */
    private static long computeMajorityMillis(SimulatedCluster cluster) {
        long[] millisBySite = new long[cluster.getSettings().topology().getSiteCount()];
        for (Machine machine : cluster.getMachines()) {
            millisBySite[machine.getSite()] = Math.max(
                    millisBySite[machine.getSite()], machine.getHardware().clock.getHighestWallMillis());
        }
        Arrays.sort(millisBySite);
        return millisBySite[millisBySite.length / 2];
    }

    /** A batch does not order its map and its records. A voter's votes count in the older epoch, which is the stricter. */
    @Override
    public void onBatchDurable(Machine machine, long sequence, WalBatch records) {
        // An empty node may sync a batch before it has a member id.
        if (machine.getData().getMemberId() == ShardRecords.NO_MEMBER) {
            emptyMachines.add(machine);
        } else if (emptyMachines.remove(machine) || sequence == 1) {
            recordNewDisk(machine);
        }
        int memberId = getDiskId(machine);
        if (records.getNodeRecord().hasPendingDiscard()) {
            discardingIds.add(memberId);
        } else if (records.hasNodeRecord()) {
            discardingIds.remove(memberId);
        }
        List<ShardMap> savedMaps = MembershipHistory.listSavedMaps(records);
        savedMaps.forEach(savedMap -> adoptMap(memberId, savedMap, epochs -> epochs.getVotingEpoch(memberId) == 0));
        for (GroupRecord record : RecordCodec.readRecords(records)) {
            checkDurableRecord(memberId, sequence, record);
            if (record.hasAccepted()) {
                changeListChecker.recordDurableAccept(memberId, sequence, record.getGroupId(), record.getAccepted());
                termChecker.checkAccept(
                        machine.getName(),
                        Shards.computeShard(record.getGroupId(), epochsByShard.size()),
                        record.getAccepted().getBallot());
            }
        }
        termChecker.recordDurableBatch(machine.getName(), sequence, records);
        recordDivergences(records);
        savedCopies.recordDurableBatch(memberId, records);
        savedMaps.forEach(savedMap -> adoptMap(memberId, savedMap, _ -> true));
        savedMaps.forEach(savedMap -> recordDurableMap(memberId, sequence, savedMap));
        for (int shard : records.getDroppedShardsList()) {
            if (shard == ShardRecords.computeSystemShard(membership.getLatestMap())) {
                excuseReleasedMaps(memberId);
            }
            for (GroupChecks checks : listChecks(shard)) {
                excusePendingRelease(
                        checks,
                        memberId,
                        checks.consensus.collectReplicas(),
                        false,
                        findReleasedGeneration(memberId, shard));
                checks.consensus.saveImage(memberId, sequence);
                checks.consensus.dropVoter(memberId);
            }
        }
    }

    private void recordDurableMap(int memberId, long sequence, ShardMap savedMap) {
        NavigableMap<Long, ShardMap> maps = durableMaps.computeIfAbsent(memberId, _ -> new TreeMap<>());
        ShardMap previousMap = maps.isEmpty() ? savedMap : maps.lastEntry().getValue();
        maps.put(sequence, savedMap);
        for (int shard = 0; shard < epochsByShard.size(); shard++) {
            if (ShardRecords.getGeneration(savedMap.getShards(shard))
                    != ShardRecords.getGeneration(previousMap.getShards(shard))) {
                listChecks(shard).forEach(checks -> checks.pendingDiscards.recordNewGeneration(memberId));
            }
        }
    }

    private void checkDurableRecord(int memberId, long sequence, GroupRecord record) {
        GroupChecks checks = getChecks(record.getGroupId());
        checks.consensus.saveImage(memberId, sequence);
        Predicate<HistoryNode> isExcused = record.getDropsRows() && !record.hasSkip() && !record.hasInstalledState()
                ? recordRowsDrop(checks, memberId)
                : checks.pendingDiscards.recordDiscard(memberId, record);
        List<VoterImage> replicasBefore = isExcused == null
                ? List.of()
                : checks.consensus.listReplicas().stream()
                        .map(VoterImage::copyImage)
                        .toList();
        checks.consensus.checkDurableRecord(memberId, record);
        if (isExcused != null) {
            checks.discards.recordDestruction(replicasBefore, checks.consensus.listReplicas(), isExcused);
        }
    }

    private @Nullable Predicate<HistoryNode> recordRowsDrop(GroupChecks checks, int memberId) {
        VoterImage replica = checks.consensus.collectReplicas().get(memberId);
        Machine machine = machinesByDiskId.get(memberId);
        return replica == null || machine == null
                ? null
                : checks.pendingDiscards.recordRowsDrop(memberId, machine.getSite(), replica);
    }

    /** Returns the generation of {@code shard} in the member's last synced map, or null if that map assigns it a copy. */
    private @Nullable Long findReleasedGeneration(int memberId, int shard) {
        Machine machine = machinesByDiskId.get(memberId);
        NavigableMap<Long, ShardMap> maps = durableMaps.get(memberId);
        if (machine == null || maps == null || maps.isEmpty()) {
            return null;
        }
        Shard record = maps.lastEntry().getValue().getShards(shard);
        return ShardRecords.isKeptBy(record, machine.getSite(), memberId) || ShardRecords.isLearner(record, memberId)
                ? null
                : ShardRecords.getGeneration(record);
    }

    /** Returns {@link #findReleasedGeneration} for each running member that has one. */
    private Map<Integer, Long> collectReleasedGenerations(String groupId) {
        Map<Integer, Long> generations = new HashMap<>();
        machinesByDiskId.forEach((memberId, machine) -> {
            Long generation = findReleasedGeneration(memberId, Shards.computeShard(groupId, epochsByShard.size()));
            if (generation != null && machine.isRunning()) {
                generations.put(memberId, generation);
            }
        });
        return generations;
    }

    private static void excusePendingRelease(
            GroupChecks checks,
            int memberId,
            Map<Integer, VoterImage> replicas,
            boolean isProcessStopped,
            @Nullable Long releasedGeneration) {
        VoterImage released = replicas.get(memberId);
        if (released != null) {
            checks.discards.recordDestruction(
                    replicas.values(),
                    Maps.filterKeys(replicas, id -> id != memberId).values(),
                    checks.pendingDiscards.recordRelease(memberId, released, isProcessStopped, releasedGeneration));
        }
    }

    /**
     * Only the sources of the system group count after a loss. {@link #recordDestruction} takes those from the damaged disk's
     * map, which may still name a member that has left. No entry from after the last permitted loss is excused.
     */
    private void excuseReleasedMaps(int memberId) {
        GroupChecks checks = getChecks(ShardRecords.SYSTEM_GROUP_ID);
        ShardEpochs epochs = getEpochs(ShardRecords.SYSTEM_GROUP_ID);
        if (checks.consensus.hasPermittedLoss()
                && ShardRecords.streamCopySourceIds(epochs.getAdoptedRecord(memberId))
                        .noneMatch(id -> id == memberId)) {
            Map<Integer, VoterImage> replicas = checks.consensus.collectReplicas();
            checks.discards.recordDestruction(
                    replicas.values(),
                    Maps.filterKeys(replicas, id -> id != memberId).values(),
                    node -> node.lossCount < epochs.getLossCount());
        }
    }

    /** After a loss of maps, the new disk may have the member id of an earlier one, whose node may still run. */
    private void recordNewDisk(Machine machine) {
        int memberId = machine.getData().getMemberId();
        termChecker.rollBackTerms(machine.getName(), 0);
        Machine earlierHolder = machinesByDiskId.forcePut(memberId, machine);
        NavigableMap<Long, ShardMap> earlierMaps =
                membership.hasPermittedMapLoss() ? durableMaps.remove(memberId) : null;
        if (earlierMaps == null) {
            return;
        }
        int aliasId = --lastAliasId;
        if (earlierHolder != null
                && !earlierHolder.equals(machine)
                && earlierHolder.getData().getMemberId() == memberId) {
            machinesByDiskId.put(aliasId, earlierHolder);
            durableMaps.put(aliasId, earlierMaps);
            epochsByShard.forEach(epochs -> epochs.addAlias(memberId, aliasId, earlierHolder.getSite()));
            checksByGroupId.values().forEach(checks -> checks.consensus.addAlias(memberId, aliasId));
        }
        checksByGroupId.values().forEach(checks -> checks.consensus.resetMember(memberId));
        grantTracker.removeLostGrants(memberId, 0);
    }

    /** Returns the id under which the checks follow the machine's disk: its member id, or a negative alias once that is reused. */
    private int getDiskId(Machine machine) {
        return machinesByDiskId
                .inverse()
                .getOrDefault(machine, machine.getData().getMemberId());
    }

    private int getSenderDiskId(Machine sender, Frame frame) {
        return getDiskId(sender) < 0 ? getDiskId(sender) : frame.getSenderMemberId();
    }

    private void recordDivergences(WalBatch records) {
        records.getMetadataWritesList().stream()
                .filter(write -> write.getKey().equals(StoreKeys.SCRUB_RECORD))
                .flatMap(write ->
                        StoredMessages.parseMessage(ScrubRecord.parser(), write.getValue())
                                .getDivergencesList()
                                .stream())
                .forEach(divergence -> getChecks(divergence.getGroupId()).forks.recordDivergence());
    }

    @Override
    public void onLostRowsReported(Machine machine) {
        int memberId = machine.getData().getMemberId();
        Violation.requireTrue(
                checksByGroupId.entrySet().stream()
                        .anyMatch(group -> ShardRecords.isStoredBy(
                                        getEpochs(group.getKey()).getAdoptedRecord(memberId),
                                        machine.getSite(),
                                        memberId)
                                && group.getValue().consensus.lacksStableRows(memberId, discardingIds)),
                "false data loss",
                "%s reports lost rows, although a source has the rows of each group in its shards",
                machine);
    }

    @Override
    public void onLossPermitted(PermittedLoss loss) {
        epochsByShard.get(loss.shard()).recordPermittedLoss();
        loss.rolledBackIncarnations().forEach(grantTracker::removeLostGrants);
        if (loss.cause() == PermittedLoss.Cause.MAJORITY_ROLLBACK
                || loss.cause() == PermittedLoss.Cause.MEMORY_SNAPSHOT) {
            // The system shard stores the tokens of all shards.
            boolean isSystemShard = loss.shard() == ShardRecords.computeSystemShard(membership.getLatestMap());
            (isSystemShard ? resetsByShard : List.of(resetsByShard.get(loss.shard())))
                    .forEach(ShardResets::recordUndeclaredLoss);
        }
        removeLostRecords();
        for (GroupChecks checks : listChecks(loss.shard())) {
            checks.consensus.permitLoss(loss);
            checks.history.recordPermittedLoss();
        }
    }

    @Override
    public void onResetRequested(int shard) {
        resetsByShard.get(shard).recordCommand();
    }

    @Override
    public void onResetCommitted(int shard) {
        resetsByShard.get(shard).recordCommit();
    }

    @Override
    public void onDisksWiped(Machine machine, WipeCause cause) {
        int memberId = getDiskId(machine);
        machinesByDiskId.remove(memberId);
        Map<String, Map<Integer, VoterImage>> replicasBefore = collectReplicasByGroupId();
        epochsByShard.forEach(epochs -> epochs.recordWipedDisk(memberId));
        removeLostRecords();
        if (cause.excusesLoss()) {
            recordDestruction(memberId, replicasBefore);
            return;
        }
        if (cause == WipeCause.SET_ASIDE && !machine.getData().isIntact()) {
            // Nodes save no replica of the system group. They compare their shard maps instead.
            recordDestruction(memberId, Maps.filterKeys(replicasBefore, ShardRecords::isSystemGroup));
        }
        replicasBefore.forEach(
                (groupId, replicas) -> excusePendingRelease(getChecks(groupId), memberId, replicas, true, null));
        savedCopies.removeCopies(memberId);
        if (cause == WipeCause.DELETION) {
            replicasBefore.forEach((groupId, replicas) -> getChecks(groupId)
                    .discards
                    .checkDeletion(
                            replicas.values(),
                            getChecks(groupId).consensus.listReplicas(),
                            savedCopies.listCopies(groupId),
                            machine.getName()));
        }
    }

    private Map<String, Map<Integer, VoterImage>> collectReplicasByGroupId() {
        return new TreeMap<>(Maps.transformValues(checksByGroupId, checks -> checks.consensus.collectReplicas()));
    }

    /** Called after a fault or a command has changed the member's disk, which had its part of {@code replicasBefore}. */
    private void recordDestruction(int memberId, Map<String, Map<Integer, VoterImage>> replicasBefore) {
        replicasBefore.forEach((groupId, replicas) -> {
            GroupChecks checks = getChecks(groupId);
            Map<Integer, VoterImage> replicasAfter = checks.consensus.collectReplicas();
            VoterImage changed = replicas.get(memberId);
            if (changed != null && changed.hasRows && !changed.equals(replicasAfter.get(memberId))) {
                checks.pendingDiscards.recordDestroyedRows(
                        changed.committedNode, replicasAfter, collectReleasedGenerations(groupId));
            }
            if (countsAllDisks && !ShardRecords.isSystemGroup(groupId)) {
                checks.discards.recordDestruction(
                        replicas.values(),
                        countsTails.getAsBoolean()
                                ? replicasAfter.values()
                                : DiscardChecker.removeTails(replicasAfter.values()));
                return;
            }
            // The exemptions below must not hide the destruction of an entry that needs a member which they omit.
            checks.discards.recordDestruction(replicas.values(), replicasAfter.values());
            Shard record = getEpochs(groupId).getAdoptedRecord(memberId);
            Predicate<Integer> isCounted = id ->
                    id == memberId || ShardRecords.streamCopySourceIds(record).anyMatch(id::equals);
            long stablePosition = replicasAfter.values().stream()
                    .mapToLong(replica -> replica.stablePosition)
                    .reduce(0, Math::max);
            checks.discards.recordDestruction(
                    Maps.filterKeys(replicas, isCounted::test).values(),
                    DiscardChecker.removeExemptEntries(
                            Maps.filterKeys(replicasAfter, isCounted::test).values(), stablePosition));
        });
    }

    private void removeLostRecords() {
        if (membership.hasPermittedMapLoss()) {
            epochsByShard.forEach(ShardEpochs::removeLostRecords);
        }
    }

    @Override
    public void onBatchesLost(Machine machine, long lastSequence) {
        int memberId = getDiskId(machine);
        discardingIds.remove(memberId);
        // Only this case equals a torn write. After any other loss, the node must fetch its votes from its peers.
        if (machine.hasSyncWatermark() && machine.getData().getObservedSequence() <= lastSequence) {
            for (GroupChecks checks : checksByGroupId.values()) {
                checks.consensus.revokeUnobservedVotes(memberId, lastSequence).forEach(checks.history::revokeNode);
            }
        }
        Map<String, Map<Integer, VoterImage>> replicasBefore = collectReplicasByGroupId();
        checksByGroupId.values().forEach(checks -> checks.consensus.rollBackImage(memberId, lastSequence));
        termChecker.rollBackTerms(machine.getName(), lastSequence);
        changeListChecker.recordLostBatches(memberId, lastSequence);
        // The next process may repeat an incarnation, also if the member is no source of any shard.
        grantTracker.removeLostGrants(memberId, 0);
        NavigableMap<Long, ShardMap> maps = Objects.requireNonNull(durableMaps.get(memberId));
        maps.tailMap(lastSequence + 1).clear();
        adoptMap(memberId, Objects.requireNonNull(maps.lastEntry()).getValue(), _ -> true);
        recordDestruction(memberId, replicasBefore);
    }

    @Override
    public Runnable captureDiskState(Machine machine) {
        int memberId = getDiskId(machine);
        List<Runnable> restoreImages = checksByGroupId.values().stream()
                .map(checks -> checks.consensus.captureImages(memberId))
                .toList();
        Runnable restoreTerms = termChecker.captureTerms(machine.getName());
        NavigableMap<Long, ShardMap> maps = new TreeMap<>(Objects.requireNonNull(durableMaps.get(memberId)));
        return () -> {
            Map<String, Map<Integer, VoterImage>> replicasBefore = collectReplicasByGroupId();
            restoreImages.forEach(Runnable::run);
            recordDestruction(memberId, replicasBefore);
            restoreTerms.run();
            durableMaps.put(memberId, new TreeMap<>(maps));
            // No node saves the maps of a lost branch.
            replicasBefore.remove(ShardRecords.SYSTEM_GROUP_ID);
            replicasBefore.forEach((groupId, replicas) -> getChecks(groupId)
                    .discards
                    .recordReturnedDisk(
                            replicas.values(), getChecks(groupId).consensus.listReplicas()));
        };
    }

    private void adoptMap(int memberId, ShardMap shardMap, Predicate<ShardEpochs> shardFilter) {
        for (int shard = 0; shard < epochsByShard.size(); shard++) {
            ShardEpochs epochs = epochsByShard.get(shard);
            epochs.addRecordOfMap(shardMap, shard);
            if (shardFilter.test(epochs)) {
                epochs.recordAdoption(memberId, shardMap.getShards(shard).getEpoch());
            }
        }
    }

    @Override
    public void onFrameSent(Machine sender, Machine receiver, Frame frame) {
        if (frame.getRoute() != Route.FROM_RELAY) {
            grantTracker.recordFrame(sender, frame);
            frame.getNodeMessagesList().forEach(message -> recordComparisonRequest(sender, message));
            frame.getNodeMessagesList()
                    .forEach(message -> termChecker.checkReportedTerms(
                            sender.getName(), message.getLeaseReply().getTerms()));
            List<ReplicaMessage> messages = expander.listMessages(frame);
            requestIdChecker.checkFrame(frame, messages);
            for (ReplicaMessage message : messages) {
                getChecks(message.groupId()).consensus.checkSentMessage(getSenderDiskId(sender, frame), message);
                if (getStablePosition(message) > 0 && isRunning(frame.getReceiverMemberId())) {
                    getChecks(message.groupId())
                            .pendingDiscards
                            .recordSentStablePosition(
                                    frame.getSenderMemberId(), frame.getReceiverMemberId(), getStablePosition(message));
                }
                if (message instanceof ControlMessage control) {
                    getChecks(message.groupId()).forks.checkSentMessage(frame.getSenderMemberId(), control.content());
                }
            }
            changeListChecker.recordAttachedMap(frame, sender.getData().getShardMap());
            frame.getNodeMessagesList().stream()
                    .filter(NodeMessage::hasLeaseReply)
                    .forEach(message -> changeListChecker.checkReply(frame, message.getLeaseReply()));
        }
    }

    private boolean isRunning(int memberId) {
        Machine machine = machinesByDiskId.get(memberId);
        return machine != null && machine.isRunning();
    }

    private static long getStablePosition(ReplicaMessage message) {
        return switch (message) {
            case Accept accept -> accept.stablePosition();
            case Applied applied -> applied.stablePosition();
            case StableNotice notice -> notice.stablePosition();
            case Accepted _, Committed _, ControlMessage _ -> 0;
        };
    }

    @Override
    public void onFrameDelivered(Machine receiver, Frame frame) {
        if (frame.getRoute() == Route.TO_RELAY) {
            return;
        }
        int receiverId = getDiskId(receiver);
        for (ReplicaMessage message : expander.listMessages(frame)) {
            if (message instanceof Accept accept) {
                changeListChecker.recordDeliveredAccept(frame.getReceiverMemberId(), accept);
            }
            long stablePosition = getStablePosition(message);
            if (stablePosition > 0) {
                getChecks(message.groupId())
                        .pendingDiscards
                        .recordDeliveredStablePosition(frame.getSenderMemberId(), receiverId, stablePosition);
            }
        }
        for (NodeMessage message : frame.getNodeMessagesList()) {
            Handshake handshake = message.getHandshake();
            recordHeaders(
                    receiver,
                    handshake.hasHeaderReply()
                            ? handshake.getHeaderReply()
                            : message.getMembership().getCopyReply());
        }
    }

    private void recordComparisonRequest(Machine sender, NodeMessage message) {
        CopyRequest request = message.getHandshake().hasHeaderRequest()
                ? message.getHandshake().getHeaderRequest()
                : message.getMembership().getCopyRequest();
        if (request.hasGetHeaders()) {
            List<String> groupIds = request.getGetHeaders().getGroupIdsList();
            comparedGroupIds.put(sender.createMember().getAddress(), request.getRequestId(), groupIds);
            groupIds.forEach(groupId -> getChecks(groupId)
                    .pendingDiscards
                    .recordComparisonRequest(getDiskId(sender), request.getRequestId()));
        }
    }

    private void recordHeaders(Machine receiver, CopyReply reply) {
        List<ListedHeader> headers = reply.getHeaderPage().getHeadersList();
        if (headers.isEmpty()) {
            return;
        }
        int receiverId = getDiskId(receiver);
        String address = receiver.createMember().getAddress();
        for (int index = 0; index < headers.size(); index++) {
            ListedHeader listed = headers.get(index);
            // A reply to `get_headers` names no groups.
            List<String> groupIds = comparedGroupIds.row(address).getOrDefault(reply.getRequestId(), List.of());
            if (!listed.getGroupId().isEmpty()) {
                getChecks(listed.getGroupId()).pendingDiscards.recordListedHeader(receiverId, listed.getHeader());
            } else if (index < groupIds.size()) {
                getChecks(groupIds.get(index))
                        .pendingDiscards
                        .recordComparedHeader(receiverId, reply.getRequestId(), listed.getHeader());
            }
        }
    }

    /** A delivery is no client call. Its entry is checked when it is chosen. */
    @Override
    public void onCallSubmitted(Machine machine, Call call) {
        if (call.hasDelivery()) {
            return;
        }
        Request request = call.getRequest();
        GroupChecks checks = getChecks(request.getGroupId());
        checks.dataOrder.recordRequest(request);
        pendingCalls.put(
                request.getRequestId(), new PendingCall(machine, request, checks.responses.recordRequest(request)));
    }

    @Override
    public void onCallAnswered(Machine machine, Call call, Response response) {
        if (call.hasDelivery()) {
            return;
        }
        Request request = call.getRequest();
        PendingCall pending = pendingCalls.remove(request.getRequestId());
        if (pending == null || response.getRequestId() != request.getRequestId()) {
            throw new Violation(
                    "one response",
                    "%s answers request %d twice, or with another id".formatted(machine, request.getRequestId()));
        }
        GroupChecks checks = getChecks(request.getGroupId());

        HistoryNode node = checks.responses.checkResponse(pending.request, pending.arrival, response);
        if (node != null && node.isDurable && !node.isCommitLost && isLedgerRequest(request)) {
            checks.dataOrder.checkResponse(pending.request, response);
        }
        if (node != null && request.hasRead() && !response.hasError()) {
            checks.resetTokens.checkToken(
                    response.getResetToken(),
                    node,
                    checks.history.findLastReset(node).orElse(checks.tree.getRoot()),
                    resetsByShard.get(Shards.computeShard(request.getGroupId(), resetsByShard.size())));
        }
    }

    private boolean isLedgerRequest(Request request) {
        return switch (request.getOperationCase()) {
            case READ -> Collections.indexOfSubList(request.getRead().getQueriesList(), LEDGER_QUERIES) == 0;
            case COMMIT ->
                registry.findAction(ActionRegistry.decodeId(request.getCommit().getTransactionId())) != null;
            default -> true;
        };
    }

    @Override
    public void onProcessStopped(Machine machine) {
        grantTracker.recordStop(machine);
        checksByGroupId.values().forEach(checks -> checks.pendingDiscards.recordStop(getDiskId(machine)));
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

    /**
     * For a script that writes other data than actions. The model takes the rows in {@code range} from the chosen entries,
     * and accepts dead letters of other procedures. Reads of those rows are still checked.
     */
    public void allowUnmodeledWrites(String groupId, KeyRange range) {
        getChecks(groupId).history.setUnmodeledRange(range);
    }

    /** Returns whether any injected event has permitted the loss of chosen entries. */
    public boolean hasPermittedLoss() {
        return epochsByShard.stream().anyMatch(epochs -> epochs.getLossCount() > 0);
    }

    /** Returns how many announced entries are not in the surviving history of their group. */
    public long countLostCommits() {
        return checksByGroupId.values().stream()
                .flatMap(checks -> checks.tree.collectNodes().stream())
                .filter(node -> node.isAnnounced && !node.isDurable && node.entry != null)
                .count();
    }

    /** Called when the cluster has converged. The entries that have survived a permitted loss must not be lost later. */
    public void recordConvergence() {
        resetsByShard.forEach(ShardResets::recordConvergence);
        checksByGroupId.values().forEach(checks -> checks.tree.setDurableEnd(checks.consensus.findChosenEnd()));
    }

    /** Returns the last position that a majority has durably accepted in one ballot, and that is not lost. */
    public long getChosenPosition(String groupId) {
        return findChosenEnd(groupId).getClientPosition();
    }

    public Placement getChosenPlacement(String groupId) {
        return findChosenEnd(groupId).state.getPlacement();
    }

    /** Returns the last chosen position whose entry changed the placement or deleted or recreated the group, or 0. */
    public long getLastPlacementChangePosition(String groupId) {
        HistoryNode node = findChosenEnd(groupId);
        while (node.parent != null
                && (node.entry == null
                        || (node.state.getPlacement().equals(node.parent.state.getPlacement())
                                && node.state.getIsDeleted() == node.parent.state.getIsDeleted()))) {
            node = node.parent;
        }
        return node.getClientPosition();
    }

    /** Returns the position of the commit or message {@code id}, or 0 if it has taken no effect. */
    public long findPosition(String groupId, long id) {
        return getChecks(groupId).history.findPosition(id, findChosenEnd(groupId));
    }

    /** Returns the earliest due time of a pending timer at the group's last chosen position, or 0. */
    public long findNextDueMillis(String groupId) {
        return getChecks(groupId).history.getVersion(findChosenEnd(groupId)).findNextDueMillis();
    }

    public boolean hasPendingCalls() {
        return !pendingCalls.isEmpty();
    }

    public void checkEqualChecksums() {
        checksByGroupId.values().forEach(checks -> checks.forks.checkEqualChecksums());
    }

    /** Checks that each announced entry is on a disk or in a saved copy, unless a fault or a command has destroyed its last copy. */
    public void checkDiscardedCommits() {
        collectReplicasByGroupId()
                .forEach((groupId, replicas) -> getChecks(groupId)
                        .discards
                        .checkDiscardedNodes(replicas.values(), savedCopies.listCopies(groupId)));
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

    private HistoryNode findChosenEnd(String groupId) {
        return getChecks(groupId).consensus.findChosenEnd();
    }

    private Shard getLatestRecord(String groupId) {
        return getEpochs(groupId).getLatestRecord();
    }

    private ShardEpochs getEpochs(String groupId) {
        return epochsByShard.get(Shards.computeShard(groupId, epochsByShard.size()));
    }

    private Collection<GroupChecks> listChecks(int shard) {
        return Maps.filterKeys(checksByGroupId, groupId -> Shards.computeShard(groupId, epochsByShard.size()) == shard)
                .values();
    }

    private GroupChecks getChecks(String groupId) {
        return checksByGroupId.computeIfAbsent(groupId, _ -> {
            GroupHistory history = new GroupHistory(groupId, registry, queueChecker, timerChecker);
            DataOrderChecker dataOrder =
                    new DataOrderChecker(groupId, actionId -> queueChecker.countMessages(groupId, actionId) > 1);
            if (groupId.startsWith(Shards.SYSTEM_GROUP_PREFIX)) {
                history.setUnmodeledRange(KeyRanges.ALL_KEYS);
            }
            HistoryTree tree = new HistoryTree(
                    end -> dataOrder.truncateNumbers(history.getVersion(end).getCount()));
            ShardEpochs epochs = getEpochs(groupId);
            CommitRuleChecker commitRule = new CommitRuleChecker(
                    groupId,
                    epochs.getLatestRecord().getMemberIdsCount(),
                    site -> grantTracker.captureGrants(epochs, site));
            ConsensusChecker consensus = new ConsensusChecker(groupId, epochs, commitRule, tree, history::addNode);
            return new GroupChecks(
                    tree,
                    consensus,
                    history,
                    new ResponseChecker(groupId, consensus, tree, history, registry),
                    dataOrder,
                    new ResetTokenChecker(groupId),
                    new ForkChecker(groupId, tree, consensus::hasPermittedLoss),
                    new DiscardChecker(groupId, tree),
                    new PendingDiscards());
        });
    }
}
