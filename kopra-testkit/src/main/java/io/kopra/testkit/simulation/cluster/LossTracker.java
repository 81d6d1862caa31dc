package io.kopra.testkit.simulation.cluster;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.membership.ShardMaps;
import io.kopra.core.model.MapConflicts;
import io.kopra.core.model.ShardRecords;
import io.kopra.testkit.simulation.cluster.PermittedLoss.Cause;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Derives each {@link PermittedLoss} from the injected disk faults and the operator's commands. A node only widens one, with an old disk. */
final class LossTracker {
    private final SimulatedCluster cluster;
    private final Set<Integer> declaredLostIds = new HashSet<>();
    /** The shards for which a recovery has been requested, and is in no map yet. */
    private final Set<Integer> requestedRecoveries = new HashSet<>();

    /** By shard, the records that it has had in recoveries, without their epochs. */
    private final SetMultimap<Integer, Shard> recoveryRecords = HashMultimap.create();

    private final Set<Integer> shardsWithPermittedLoss = new HashSet<>();
    /** The members that have set their data aside by their own decision. */
    private final Set<Integer> setAsideIds = new HashSet<>();
    /** The rolled-back members that have left their shards to a majority which no peer contradicts. */
    private final Set<Integer> replaceableIds = new HashSet<>();

    /** By shard, those of {@link #setAsideIds} that were its sources at a {@code recover}. */
    private final SetMultimap<Integer, Integer> setAsideSourceIds = HashMultimap.create();
    /** The members that a forced start may have skipped. */
    private final Set<Integer> skippableIds = new HashSet<>();

    private boolean hasRecoveryCommand;

    LossTracker(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    boolean hasPermittedLoss(int shard) {
        return shardsWithPermittedLoss.contains(shard);
    }

    boolean hasRolledBackSource(Shard record) {
        return collectSourceIds(record).stream()
                .flatMap(memberId -> findDisk(memberId).stream())
                .anyMatch(data -> !data.isIntact());
    }

    /** Called before {@code machine} handles {@code change}. */
    void recordCommand(Machine machine, MembershipChange change) {
        MachineData data = machine.getData();
        if (change.hasForceStart() || (change.hasDeclareLost() && keepsOldData(machine))) {
            requestResets(data);
            data.getShardMap().getMembersList().stream()
                    .map(Member::getMemberId)
                    .filter(id -> id != data.getMemberId())
                    .forEach(skippableIds::add);
            visitShards(data.getShardMap(), data.getMemberId(), (shard, record) -> {
                if (ShardRecords.countSources(record, this::holdsAllVotes) < record.getMemberIdsCount()) {
                    // The resync lists the joining members too, whose stable position may show that the rows are lost.
                    List<Set<Integer>> survivorSets = listRunnableMajorities(record, data.getMemberId()).stream()
                            .flatMap(ids -> Stream.of(ids, Sets.union(ids, collectJoinerIds(record))))
                            .distinct()
                            .toList();
                    permitLoss(Cause.FORCED_START, shard, record, survivorSets);
                }
            });
        }
        if (change.hasSelectMap()) {
            ShardMap ownMap = machine.getShardMap();
            boolean hasConflict = ownMap != null && MapConflicts.haveConflict(ownMap, change.getSelectMap());
            if (hasConflict) {
                data.recordConflictingSelection();
            }
            for (int shard = 0; shard < data.getShardMap().getShardsCount(); shard++) {
                Shard record = change.getSelectMap().getShards(shard);
                cluster.getObserver().onResetRequested(shard);
                if (hasConflict
                        && (shard == ShardRecords.computeSystemShard(change.getSelectMap())
                                || !collectSourceIds(record)
                                        .equals(collectSourceIds(
                                                data.getShardMap().getShards(shard))))) {
                    permitLoss(Cause.MAP_SELECTION, shard, record, List.of(collectSourceIds(record)));
                }
            }
        } else if (change.hasDeclareRollback()) {
            IntStream.range(0, data.getShardMap().getShardsCount()).forEach(cluster.getObserver()::onResetRequested);
        } else if (change.hasDeclareLost()) {
            Set<Integer> lostIds = Set.copyOf(change.getDeclareLost().getMemberIdsList());
            declaredLostIds.addAll(lostIds);
            Set<Integer> shards = new TreeSet<>(ShardRecords.listShardsLosingMajority(data.getShardMap(), lostIds));
            shards.addAll(ShardMaps.selectRejoiningMembers(data.getShardMap(), change.getDeclareLost())
                    .keySet());
            hasRecoveryCommand = true;
            for (int shard : shards) {
                Shard record = data.getShardMap().getShards(shard);
                cluster.getObserver().onResetRequested(shard);
                requestedRecoveries.add(shard);
                setAsideSourceIds.putAll(shard, Sets.intersection(collectSourceIds(record), setAsideIds));
                permitRecovery(shard, record.toBuilder().setIsRecovering(true).build());
            }
        }
    }

    /** {@code recover} forces the start of such a node. */
    private static boolean keepsOldData(Machine machine) {
        NodeStatus status = machine.getStatus();
        return status != null && status.getWaitingReason().contains("keeps its old data");
    }

    /** Called when {@code next} has replaced {@code previous} as the latest map. */
    void recordLatestMap(ShardMap previous, ShardMap next) {
        for (int shard = 0; shard < next.getShardsCount(); shard++) {
            // A lost map may return with its unfinished recovery, and with that one's reset token.
            boolean isNewRecord = isRecovering(next.getShards(shard))
                    && (recoveryRecords.put(
                                    shard,
                                    next.getShards(shard).toBuilder()
                                            .clearEpoch()
                                            .build())
                            || !cluster.getMembership().hasPermittedMapLoss());
            if (!isNewRecord || previous.getShards(shard).getIsRecovering()) {
                continue;
            }
            if (requestedRecoveries.remove(shard)) {
                cluster.getObserver().onResetCommitted(shard);
            } else if (ShardRecords.listShardsLosingMajority(previous, declaredLostIds)
                    .contains(shard)) {
                // The command has met a later map than the one that its node had when it arrived.
                cluster.getObserver().onResetRequested(shard);
            }
        }
    }

    /** A survivor handles the frames of the lost members until it adopts the recovery or the eviction, and may drop rows because of them. */
    void recordAdoptedMap(int memberId, ShardMap previous, ShardMap adopted) {
        for (int shard = 0; shard < previous.getShardsCount(); shard++) {
            Shard record = adopted.getShards(shard);
            if (isRecovering(record)
                    && !previous.getShards(shard).getIsRecovering()
                    && ShardRecords.countSources(record, sourceId -> sourceId == memberId) > 0) {
                permitRecovery(shard, record);
            } else if (givesUpSkippedSource(previous.getShards(shard), record, adopted)
                    && collectSourceIds(record).contains(memberId)) {
                permitLoss(Cause.EVICTION, shard, record, List.of(collectSourceIds(record)));
            }
        }
    }

    /** Returns whether {@code after} lacks a source that {@code adopted} has evicted, while another is forced to start with an old disk. */
    private boolean givesUpSkippedSource(Shard before, Shard after, ShardMap adopted) {
        return ShardRecords.countSources(after, _ -> true) < ShardRecords.countSources(before, _ -> true)
                && ShardRecords.countSources(before, id -> ShardRecords.isEvicted(adopted, id)) > 0
                && ShardRecords.countSources(after, id -> cluster.isForcedToStart(id) && isRolledBack(id)) > 0;
    }

    /** Returns whether {@code recover} has named the member, or a map has evicted it after another's {@code force-start}. */
    boolean isGivenUp(int memberId) {
        return declaredLostIds.contains(memberId)
                || (skippableIds.contains(memberId)
                        && ShardRecords.isEvicted(cluster.getMembership().getLatestMap(), memberId));
    }

    /**
     * Called when a rolled-back member ends. The other sources may have been rolled back too, which no node can know unless a peer
     * contradicts them. The shard then continues from those, and the member must save the commits that they lack.
     */
    void recordOldDiskDiscard(int memberId, ShardMap diskMap) {
        Map<Integer, Shard> recordsByShard = new TreeMap<>();
        visitShards(diskMap, memberId, recordsByShard::putIfAbsent);
        IntPredicate remains = id -> id != memberId
                && cluster.getMachines().stream()
                        .anyMatch(machine -> machine.getData().getMemberId() == id
                                && !machine.getData().isDiscarding()
                                && !keepsOldData(machine));
        if (recordsByShard.values().stream()
                .allMatch(record -> ShardRecords.countSources(record, remains) >= ShardRecords.getMajority(record))) {
            replaceableIds.add(memberId);
            recordsByShard.forEach((shard, record) -> {
                if (hasPermittedLoss(shard)
                        && ShardRecords.countSources(record, id -> id != memberId && isRolledBack(id)) > 0) {
                    permitLoss(Cause.MAJORITY_ROLLBACK, shard, record, List.of(collectSourceIds(record)));
                }
            });
        }
    }

    /** Called after the member's disk, which had {@code diskMap}, has become empty. */
    void recordWipedDisk(int memberId, ShardMap diskMap, WipeCause cause) {
        if (cause == WipeCause.SET_ASIDE) {
            setAsideIds.add(memberId);
        } else {
            setAsideIds.remove(memberId);
        }
        if (cause.excusesLoss()) {
            recordLostVotes(memberId, diskMap, false);
        }
    }

    /** Called after the member's disk, which has or had {@code diskMap}, has been wiped or found to lack batches. */
    void recordLostVotes(int memberId, ShardMap diskMap, boolean isMemorySnapshot) {
        replaceableIds.remove(memberId);
        visitShards(diskMap, memberId, (shard, record) -> {
            if (isRecovering(record)) {
                permitLoss(
                        isRolledBack(memberId) ? Cause.MAJORITY_ROLLBACK : Cause.RECOVERY,
                        shard,
                        record,
                        listRecoverySources(shard, record));
            } else if (isMemorySnapshot) {
                permitLoss(Cause.MEMORY_SNAPSHOT, shard, record, listMajorities(record, memberId));
            } else if (ShardRecords.countSources(record, this::holdsAllVotes) < ShardRecords.getMajority(record)
                    && ShardRecords.countSources(record, this::isRolledBack) > 0) {
                requestedRecoveries.clear();
                permitLoss(Cause.MAJORITY_ROLLBACK, shard, record, List.of(collectSourceIds(record)));
            }
        });
    }

    /** A forced start resets the shards that the node stores when it serves, which are unknown while shards move. */
    private void requestResets(MachineData forced) {
        ShardMap shardMap = cluster.getMembership().getLatestMap();
        for (int shard = 0; shard < shardMap.getShardsCount(); shard++) {
            if (shardMap.getShards(shard).getMemberIdsList().contains(forced.getMemberId())
                    || !ShardMaps.isConverged(shardMap)) {
                cluster.getObserver().onResetRequested(shard);
            }
        }
    }

    /** Visits the member's shards in the latest map, and in {@code diskMap} if the cluster may continue from that. */
    private void visitShards(ShardMap diskMap, int memberId, BiConsumer<Integer, Shard> visitor) {
        MembershipHistory membership = cluster.getMembership();
        ShardMap latestMap = membership.getLatestMap();
        for (int shard = 0; shard < latestMap.getShardsCount(); shard++) {
            if (collectSourceIds(latestMap.getShards(shard)).contains(memberId)) {
                visitor.accept(shard, latestMap.getShards(shard));
            }
        }
        for (int shard = 0; shard < diskMap.getShardsCount(); shard++) {
            Shard record = diskMap.getShards(shard);
            if (!record.equals(latestMap.getShards(shard))
                    && collectSourceIds(record).contains(memberId)
                    && (membership.mayBeLost(latestMap)
                            || (ShardRecords.countSources(record, this::holdsAllVotes) == 0
                                    && ShardRecords.countSources(record, this::isRolledBack)
                                            >= ShardRecords.getMajority(record)))) {
                visitor.accept(shard, record);
            }
        }
    }

    private void permitRecovery(int shard, Shard record) {
        permitLoss(Cause.RECOVERY, shard, record, listRecoverySources(shard, record));
    }

    private List<Set<Integer>> listRecoverySources(int shard, Shard record) {
        return List.of(
                Sets.union(Sets.difference(collectSourceIds(record), declaredLostIds), setAsideSourceIds.get(shard)));
    }

    private void permitLoss(Cause cause, int shard, Shard record, List<Set<Integer>> memberSets) {
        Map<Integer, Integer> incarnations = new TreeMap<>();
        for (int memberId : collectSourceIds(record)) {
            findDisk(memberId)
                    .filter(MachineData::mayLackVotes)
                    .ifPresent(data -> incarnations.put(memberId, data.getKeptIncarnation()));
        }
        List<Set<Integer>> survivorSets = memberSets.stream()
                .<Set<Integer>>map(memberIds -> new TreeSet<>(Sets.filter(
                        memberIds,
                        id -> !replaceableIds.contains(id) && (findDisk(id).isPresent() || setAsideIds.contains(id)))))
                .toList();
        shardsWithPermittedLoss.add(shard);
        PermittedLoss loss = new PermittedLoss(cause, shard, survivorSets, incarnations);
        MembershipHistory membership = cluster.getMembership();
        if (shard == ShardRecords.computeSystemShard(membership.getLatestMap())) {
            membership.permitMapLoss();
        }
        cluster.getObserver().onNotice(loss.toString());
        cluster.getObserver().onLossPermitted(loss);
    }

    /** A majority with an empty member cannot serve, so it excuses nothing while another majority can. */
    private List<Set<Integer>> listRunnableMajorities(Shard record, int memberId) {
        List<Set<Integer>> majorities = listMajorities(record, memberId);
        List<Set<Integer>> runnableMajorities = majorities.stream()
                .filter(memberIds ->
                        memberIds.stream().allMatch(id -> findDisk(id).isPresent()))
                .toList();
        return runnableMajorities.isEmpty() ? majorities : runnableMajorities;
    }

    private static List<Set<Integer>> listMajorities(Shard record, int memberId) {
        Set<Integer> sourceIds = collectSourceIds(record);
        return Sets.combinations(sourceIds, Math.min(sourceIds.size(), ShardRecords.getMajority(record))).stream()
                .filter(memberIds -> memberIds.contains(memberId))
                .toList();
    }

    private static Set<Integer> collectSourceIds(Shard record) {
        return ShardRecords.streamCopySourceIds(record).boxed().collect(Collectors.toCollection(TreeSet::new));
    }

    private static Set<Integer> collectJoinerIds(Shard record) {
        return ShardRecords.streamJoinerIds(record).boxed().collect(Collectors.toCollection(TreeSet::new));
    }

    private boolean isRecovering(Shard record) {
        return record.getIsRecovering() && hasRecoveryCommand;
    }

    private boolean holdsAllVotes(int memberId) {
        return findDisk(memberId).filter(data -> !data.mayLackVotes()).isPresent();
    }

    private boolean isRolledBack(int memberId) {
        return findDisk(memberId).filter(MachineData::mayLackVotes).isPresent();
    }

    private Optional<MachineData> findDisk(int memberId) {
        return cluster.getMachines().stream()
                .map(Machine::getData)
                .filter(data -> data.getMemberId() == memberId)
                .findFirst();
    }
}
