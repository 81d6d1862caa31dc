package io.kopra.testkit.simulation.cluster;

import com.google.common.collect.Sets;
import io.kopra.api.proto.MembershipChange;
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
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Derives each {@link PermittedLoss} from the injected disk faults and the operator's commands. No node can cause one. */
final class LossTracker {
    private final SimulatedCluster cluster;
    private final Set<Integer> declaredLostIds = new HashSet<>();
    /** The shards for which a recovery has been requested, and is in no map yet. */
    private final Set<Integer> requestedRecoveries = new HashSet<>();

    private final Set<Integer> shardsWithPermittedLoss = new HashSet<>();
    private boolean hasRecoveryCommand;

    LossTracker(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    boolean hasPermittedLoss(int shard) {
        return shardsWithPermittedLoss.contains(shard);
    }

    /** Called before {@code machine} handles {@code change}. */
    void recordCommand(Machine machine, MembershipChange change) {
        MachineData data = machine.getData();
        if (change.hasForceStart()) {
            requestResets(data);
            visitShards(data.getShardMap(), data.getMemberId(), (shard, record) -> {
                if (ShardRecords.countSources(record, this::holdsAllVotes) < record.getMemberIdsCount()) {
                    permitLoss(Cause.FORCED_START, shard, record, listMajorities(record, data.getMemberId()));
                }
            });
        } else if (change.hasSelectMap()) {
            ShardMap ownMap = machine.getShardMap();
            boolean hasConflict = ownMap != null && MapConflicts.haveConflict(ownMap, change.getSelectMap());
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
                permitRecovery(shard, record.toBuilder().setIsRecovering(true).build());
            }
        }
    }

    /** Called when {@code next} has replaced {@code previous} as the latest map. */
    void recordLatestMap(ShardMap previous, ShardMap next) {
        for (int shard = 0; shard < next.getShardsCount(); shard++) {
            if (isRecovering(next.getShards(shard))
                    && !previous.getShards(shard).getIsRecovering()
                    && requestedRecoveries.remove(shard)) {
                cluster.getObserver().onResetCommitted(shard);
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
            } else if (givesUpSkippedSource(previous.getShards(shard), record)
                    && collectSourceIds(record).contains(memberId)) {
                permitLoss(Cause.FORCED_START, shard, record, List.of(collectSourceIds(record)));
            }
        }
    }

    /** Returns whether {@code after} has fewer sources, while one of them is forced to start with an old disk. */
    private boolean givesUpSkippedSource(Shard before, Shard after) {
        return ShardRecords.countSources(after, _ -> true) < ShardRecords.countSources(before, _ -> true)
                && ShardRecords.countSources(after, id -> cluster.isForcedToStart(id) && isRolledBack(id)) > 0;
    }

    /** Called after the member's disk, which has or had {@code diskMap}, has been wiped or found to lack batches. */
    void recordLostVotes(int memberId, ShardMap diskMap, boolean isMemorySnapshot) {
        visitShards(diskMap, memberId, (shard, record) -> {
            if (isRecovering(record)) {
                permitLoss(
                        isRolledBack(memberId) ? Cause.MAJORITY_ROLLBACK : Cause.RECOVERY,
                        shard,
                        record,
                        listRecoverySources(record));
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
        permitLoss(Cause.RECOVERY, shard, record, listRecoverySources(record));
    }

    private List<Set<Integer>> listRecoverySources(Shard record) {
        return List.of(Sets.difference(collectSourceIds(record), declaredLostIds));
    }

    private void permitLoss(Cause cause, int shard, Shard record, List<Set<Integer>> memberSets) {
        Map<Integer, Integer> incarnations = new TreeMap<>();
        for (int memberId : collectSourceIds(record)) {
            findDisk(memberId)
                    .filter(MachineData::mayLackVotes)
                    .ifPresent(data -> incarnations.put(memberId, data.getIncarnation()));
        }
        List<Set<Integer>> survivorSets = memberSets.stream()
                .<Set<Integer>>map(memberIds ->
                        new TreeSet<>(Sets.filter(memberIds, id -> findDisk(id).isPresent())))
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

    private static List<Set<Integer>> listMajorities(Shard record, int memberId) {
        Set<Integer> sourceIds = collectSourceIds(record);
        return Sets.combinations(sourceIds, Math.min(sourceIds.size(), ShardRecords.getMajority(record))).stream()
                .filter(memberIds -> memberIds.contains(memberId))
                .toList();
    }

    private static Set<Integer> collectSourceIds(Shard record) {
        return ShardRecords.streamCopySourceIds(record).boxed().collect(Collectors.toCollection(TreeSet::new));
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
