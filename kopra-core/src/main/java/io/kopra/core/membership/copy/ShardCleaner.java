package io.kopra.core.membership.copy;

import io.kopra.api.proto.Member;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.cluster.Topology;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.StoreWrite;
import io.kopra.core.environment.Table;
import io.kopra.core.fork.ReplicaSaver;
import io.kopra.core.membership.startup.Runs;
import io.kopra.core.model.InvariantViolationError;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.CopyReply;
import io.kopra.core.proto.ResyncScope;
import io.kopra.core.replica.BatchWriter;
import io.kopra.core.replica.ChangeListKind;
import io.kopra.core.replica.RecoveredState;
import io.kopra.core.replica.ReplicaLog;
import io.kopra.core.replica.StoreKeys;
import io.kopra.core.runtime.EventCounts;
import io.kopra.core.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the data of shards whose copy to another node has ended, a learner's copy of an earlier shard generation, and the change
 * lists of removed members.
 */
public final class ShardCleaner {
    private final NodeRuntime runtime;
    private final Topology topology;
    private final BatchWriter batches;
    private final ReplicaLog replicaLog;

    private final ReleaseCheck.Context checkContext;
    private final Map<Integer, ReleaseCheck> checksByShard = new TreeMap<>();
    /** The released shards that may be deleted. */
    private final BitSet checkedShards = new BitSet();

    /** By shard, its generation at the start of its last check. A later one may have lost what that check has omitted or found. */
    private final Map<Integer, Long> checkedGenerations = new HashMap<>();

    /** The shards that may have data here. */
    private final BitSet occupiedShards = new BitSet();

    private final BitSet releasedShards = new BitSet();
    /** Durable. By shard, the generation of the data that this node has as a learner. A later one may have lost its commits. */
    private final Map<Integer, Long> learnedGenerations;

    /** By shard, its generation when this process was last one of its sources. */
    private final Map<Integer, Long> sourceGenerations = new HashMap<>();

    private boolean hasScannedStore;
    private boolean hasStoredShard;
    private boolean hasUsableShardsChanged;
    private int removedMemberCount;

    public ShardCleaner(
            CopyContext context, HeaderCheckpoints checkpoints, ReplicaSaver saver, RecoveredState recovered) {
        runtime = context.runtime();
        topology = context.topology();
        batches = context.batches();
        replicaLog = context.replicaLog();
        checkContext = new ReleaseCheck.Context(
                runtime,
                context.replicas(),
                saver,
                topology::getShardMap,
                shard -> !checkpoints.deferUnlessStored(
                        ResyncScope.getDefaultInstance(),
                        context.getRecord(shard).getEpoch(),
                        () -> {}),
                (source, request) -> context.sendRequest(source.getMemberId(), request),
                this::finishCheck,
                /* retainsAllTails= */ false);
        try (StoreSnapshot snapshot = runtime.environment().storage().acquireSnapshot()) {
            learnedGenerations = StoreKeys.readShardValues(snapshot, StoreKeys.LEARNED_GENERATIONS);
        }
        learnedGenerations.keySet().forEach(occupiedShards::set);
        recovered.dirtyReplicas().forEach(replica -> occupiedShards.set(replica.getShard()));
        reviewShards();
        BitSet otherShards = (BitSet) occupiedShards.clone();
        otherShards.flip(0, topology.getShardMap().getShardsCount());
        runtime.queryStore(snapshot -> findOccupiedShards(snapshot, otherShards), shards -> {
            occupiedShards.or(shards);
            hasScannedStore = true;
            reviewShards();
        });
    }

    private static BitSet findOccupiedShards(StoreSnapshot snapshot, BitSet candidateShards) {
        BitSet shards = new BitSet();
        candidateShards.stream()
                .forEach(shard -> snapshot.scanRange(
                        Table.HEADERS,
                        StoreKeys.createShardKey(shard),
                        StoreKeys.createShardKey(shard + 1),
                        false,
                        (_, _) -> {
                            shards.set(shard);
                            return false;
                        }));
        return shards;
    }

    /** Compares the shards that have data here with the current map. */
    public void reviewShards() {
        ShardMap shardMap = topology.getShardMap();
        // An abandoned member may have the only copy of commits, and sets its data aside when it is replaced.
        boolean keepsAllData = ShardRecords.isEvicted(shardMap, topology.getMemberId());
        Member member = ShardRecords.findMemberById(shardMap, topology.getMemberId());
        boolean keepsRecoveredData = member != null && member.getKeepsRecoveredData();
        hasStoredShard = false;
        for (int shard = 0; shard < shardMap.getShardsCount(); shard++) {
            Shard record = shardMap.getShards(shard);
            updateLearnedGeneration(shard, record);
            if (ShardRecords.getSourceId(record, topology.getSite()) == topology.getMemberId()) {
                sourceGenerations.put(shard, ShardRecords.getGeneration(record));
            }
            boolean isStored = (ShardRecords.isKeptBy(record, topology.getSite(), topology.getMemberId())
                            || ShardRecords.isLearner(record, topology.getMemberId()))
                    && isUsable(shard);
            if (isStored) {
                occupiedShards.set(shard);
                hasStoredShard = true;
            }
            boolean isKept =
                    keepsAllData || (keepsRecoveredData && ShardRecords.getGeneration(shardMap.getShards(shard)) != 0);
            releasedShards.set(shard, !isStored && !isKept && occupiedShards.get(shard));
        }
        checkedShards.and(releasedShards);
        checkedGenerations.keySet().stream().filter(this::isCheckOutdated).forEach(checkedShards::clear);
        checksByShard.keySet().removeIf(shard -> !releasedShards.get(shard));
        if (removedMemberCount != shardMap.getLastMemberId() - shardMap.getMembersCount()) {
            removedMemberCount = shardMap.getLastMemberId() - shardMap.getMembersCount();
            for (ChangeListKind kind : ChangeListKind.values()) {
                deleteChangeLists(kind, shardMap);
            }
        }
    }

    /** Returns whether a copy may continue from this node's data of {@code shard}. Otherwise that is about to be deleted. */
    boolean isUsable(int shard) {
        Shard record = topology.getShardMap().getShards(shard);
        Long generation = learnedGenerations.get(shard);
        return generation == null
                ? !ShardRecords.isLearner(record, topology.getMemberId())
                : generation == ShardRecords.getGeneration(record);
    }

    /** Makes a learner's copy of {@code shard} unusable, and returns whether this node has one. */
    boolean tryDiscardLearnedCopy(int shard) {
        if (!learnedGenerations.containsKey(shard)) {
            return false;
        }
        saveLearnedGeneration(
                shard, ~ShardRecords.getGeneration(topology.getShardMap().getShards(shard)));
        reviewShards();
        return true;
    }

    /** Makes a learner's copy of {@code shard} an ordinary one, after the copy of its join has ended. */
    void keepLearnedCopy(int shard) {
        if (learnedGenerations.containsKey(shard)) {
            saveLearnedGeneration(shard, null);
        }
    }

    /** A learner starts with no data. Its copy becomes an ordinary one by {@link #keepLearnedCopy}, or as a source of a recovery. */
    private void updateLearnedGeneration(int shard, Shard record) {
        int memberId = topology.getMemberId();
        Long generation = learnedGenerations.get(shard);
        if (generation != null
                && (!occupiedShards.get(shard)
                        || record.getRecoverySourceIdsList().contains(memberId))) {
            saveLearnedGeneration(shard, null);
        } else if (generation != null && ShardRecords.getSourceId(record, topology.getSite()) == memberId) {
            throw new InvariantViolationError(
                    "A source has only a learner's copy: shard=%d, learnedGeneration=%d".formatted(shard, generation));
        }
        if (ShardRecords.isLearner(record, memberId) && hasScannedStore && !occupiedShards.get(shard)) {
            saveLearnedGeneration(shard, ShardRecords.getGeneration(record));
        }
    }

    private void saveLearnedGeneration(int shard, @Nullable Long generation) {
        learnedGenerations.compute(shard, (_, _) -> generation);
        batches.saveMetadata(
                StoreKeys.createShardValueKey(StoreKeys.LEARNED_GENERATIONS, shard),
                generation == null ? null : StoreKeys.encodeLong(generation));
        hasUsableShardsChanged = true;
    }

    /** Returns whether {@link #isUsable} may have another result than at the previous call. */
    public boolean pollUsableShardsChanged() {
        boolean hasChanged = hasUsableShardsChanged;
        hasUsableShardsChanged = false;
        return hasChanged;
    }

    /** The map lists its members by ascending id, so the ids between two of them have been removed. */
    private void deleteChangeLists(ChangeListKind kind, ShardMap shardMap) {
        int firstRemovedId = 1;
        List<Integer> endIds = new ArrayList<>();
        shardMap.getMembersList().forEach(member -> endIds.add(member.getMemberId()));
        endIds.add(shardMap.getLastMemberId() + 1);
        for (int endId : endIds) {
            if (firstRemovedId < endId) {
                batches.addWrite(new StoreWrite.DeleteRange(
                        Table.METADATA,
                        StoreKeys.createChangeListKey(kind, firstRemovedId, 0),
                        StoreKeys.createChangeListKey(kind, endId, 0)));
            }
            firstRemovedId = endId + 1;
        }
    }

    /** Called once per tick. */
    public void dropReleasedShards() {
        startChecks();
        List.copyOf(checksByShard.values()).forEach(ReleaseCheck::advanceCheck);
        if (!checkedShards.isEmpty()) {
            BitSet droppedShards = replicaLog.dropIdleShards(checkedShards);
            releasedShards.andNot(droppedShards);
            occupiedShards.andNot(droppedShards);
            runtime.events().countEvents(EventCounts.Event.DROPPED_SHARDS, droppedShards.cardinality());
            if (!droppedShards.isEmpty()) {
                reviewShards();
            }
        }
    }

    /** A learner's copy has no votes, so only another generation can lack its commits. */
    private void startChecks() {
        releasedShards.stream().filter(shard -> !checkedShards.get(shard)).forEach(shard -> {
            boolean isLearned = learnedGenerations.containsKey(shard);
            long generation = ShardRecords.getGeneration(topology.getShardMap().getShards(shard));
            if (isLearned && (isUsable(shard) || !Runs.comparesBeforeDiscard(runtime))) {
                checkedGenerations.put(shard, generation);
                checkedShards.set(shard);
            } else if (checksByShard.size() < ReleaseCheck.MAX_CHECKS && !checksByShard.containsKey(shard)) {
                checkedGenerations.put(shard, generation);
                boolean comparesAllGroups = isLearned || sourceGenerations.getOrDefault(shard, 0L) != generation;
                checksByShard.put(shard, new ReleaseCheck(checkContext, shard, comparesAllGroups));
            }
        });
    }

    private void finishCheck(int shard) {
        if (checksByShard.remove(shard) != null && !isCheckOutdated(shard)) {
            checkedShards.set(shard);
        }
    }

    private boolean isCheckOutdated(int shard) {
        return !Objects.equals(
                checkedGenerations.get(shard),
                ShardRecords.getGeneration(topology.getShardMap().getShards(shard)));
    }

    /** Returns whether this node has a shard, or has yet to compare one that has left it with the voters. */
    public boolean hasUncheckedShards() {
        return !hasScannedStore || hasStoredShard || checkedShards.cardinality() < releasedShards.cardinality();
    }

    /** Returns whether a shard that has left this node is not deleted yet. */
    public boolean hasReleasedShards() {
        return !releasedShards.isEmpty();
    }

    public void handleReply(Member source, CopyReply reply) {
        ReleaseCheck check = checksByShard.get(reply.getShard());
        if (check != null) {
            check.handleReply(source.getMemberId(), reply);
        }
    }
}
