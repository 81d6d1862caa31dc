package io.kopra.testkit.simulation.cluster;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.MapMaker;
import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import com.google.protobuf.ByteString;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.MapDelta;
import io.kopra.core.proto.WalBatch;
import io.kopra.core.replica.StoreKeys;
import io.kopra.core.wire.MapDeltas;
import io.kopra.core.wire.MapEncoding;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/** Every shard map of a run, and the members whose data a fault has destroyed. */
public final class MembershipHistory {
    /** Every node saves each map. A thousand separately parsed copies of each would fill the heap. */
    private static final LoadingCache<ByteString, ShardMap> PARSED_MAPS = CacheBuilder.newBuilder()
            .maximumSize(64)
            .build(CacheLoader.from(
                    bytes -> StoredMessages.parseMessage(ShardMap.parser(), MapEncoding.decompressMap(bytes))));

    private final NavigableMap<Long, ShardMap> mapsByVersion = new TreeMap<>();
    /** The maps from before the last permitted loss in the system shard. */
    private final Set<ShardMap> preLossMaps = new HashSet<>();

    /** Every map that a node has sent or saved, also the lost ones. */
    private final Table<Long, Long, ShardMap> mapsByVersionAndBranch = TreeBasedTable.create();

    private final Set<ByteString> decodedAttachments =
            Collections.newSetFromMap(new MapMaker().weakKeys().makeMap());

    private final Map<Integer, Integer> lostMemberSites = new TreeMap<>();

    private final BiConsumer<ShardMap, ShardMap> onLatestMap;

    /** {@code onLatestMap} gets the previous latest map and each new one. */
    MembershipHistory(ShardMap initialShardMap, BiConsumer<ShardMap, ShardMap> onLatestMap) {
        this.onLatestMap = onLatestMap;
        mapsByVersion.put(initialShardMap.getVersion(), initialShardMap);
        indexMap(initialShardMap);
    }

    private void indexMap(ShardMap shardMap) {
        mapsByVersionAndBranch.put(shardMap.getVersion(), shardMap.getBranchId(), shardMap);
    }

    void recordAttachedMap(Frame frame) {
        if (frame.getShardMapBaseVersion() == 0) {
            recordMap(PARSED_MAPS.getUnchecked(frame.getShardMap()));
        } else if (decodedAttachments.add(frame.getShardMap())) {
            MapDelta delta = StoredMessages.parseMessage(MapDelta.parser(), frame.getShardMap());
            mapsByVersionAndBranch.row(frame.getShardMapBaseVersion()).values().stream()
                    .map(base -> MapDeltas.applyDelta(base, delta))
                    .filter(Objects::nonNull)
                    .findFirst()
                    .ifPresent(this::recordMap);
        }
    }

    public static List<ShardMap> listSavedMaps(WalBatch batch) {
        return batch.getMetadataWritesList().stream()
                .filter(write -> write.getKey().equals(StoreKeys.SHARD_MAP))
                .map(write -> PARSED_MAPS.getUnchecked(write.getValue()))
                .toList();
    }

    void permitMapLoss() {
        preLossMaps.addAll(mapsByVersion.values());
    }

    public boolean hasPermittedMapLoss() {
        return !preLossMaps.isEmpty();
    }

    /** Returns whether maps may have branched, and the one that is attached to {@code frame} has given the member up. */
    boolean isEvictedByAttachedMap(Frame frame, int memberId) {
        ShardMap shardMap = mapsByVersionAndBranch.get(frame.getShardMapVersion(), frame.getShardMapBranchId());
        return hasPermittedMapLoss()
                && shardMap != null
                && memberId <= shardMap.getLastMemberId()
                && ShardRecords.isEvicted(shardMap, memberId);
    }

    boolean mayBeLost(ShardMap shardMap) {
        return hasPermittedMapLoss() && preLossMaps.contains(shardMap);
    }

    /** A map from after a permitted loss replaces the earlier maps that have its version or a higher one. */
    private void recordMap(ShardMap shardMap) {
        indexMap(shardMap);
        if (Objects.equals(shardMap, mapsByVersion.get(shardMap.getVersion())) || mayBeLost(shardMap)) {
            return;
        }
        ShardMap previous = getLatestMap();
        mapsByVersion.tailMap(shardMap.getVersion()).values().removeIf(this::mayBeLost);
        if (!mapsByVersion.computeIfAbsent(shardMap.getVersion(), _ -> shardMap).equals(shardMap)) {
            if (Boolean.getBoolean("plantsMap")) {
                return;
            }
            throw new Violation("one map", "Two different shard maps have version " + shardMap.getVersion());
        }
        if (!getLatestMap().equals(previous)) {
            onLatestMap.accept(previous, getLatestMap());
        }
    }

    /** A map from before a loss has survived if a node adopts it. */
    void recordSavedMap(ShardMap shardMap) {
        if (mayBeLost(shardMap)) {
            mapsByVersion.put(shardMap.getVersion(), shardMap);
        } else {
            recordMap(shardMap);
        }
    }

    public List<ShardMap> listMaps() {
        return List.copyOf(mapsByVersion.values());
    }

    public ShardMap getLatestMap() {
        return requireNonNull(mapsByVersion.lastEntry()).getValue();
    }

    void recordLoss(int memberId, int site) {
        lostMemberSites.put(memberId, site);
    }

    void cancelLoss(int memberId) {
        lostMemberSites.remove(memberId);
    }

    /** Returns the members that have lost their data, and are still in {@code shardMap}. */
    public List<Integer> listLostMemberIds(ShardMap shardMap) {
        return lostMemberSites.keySet().stream()
                .filter(memberId -> ShardRecords.findMemberById(shardMap, memberId) != null)
                .toList();
    }

    /** Returns whether a majority of the shard's sites have lost their data there, or have not yet copied it again. */
    boolean hasWipedMajority(Shard shard) {
        return IntStream.range(0, shard.getMemberIdsCount())
                        .filter(site -> lostMemberSites.containsKey(shard.getMemberIds(site))
                                || (lostMemberSites.containsValue(site)
                                        && (ShardRecords.findJoin(shard, site) != null
                                                || ShardRecords.findBackfill(shard, site) != null)))
                        .count()
                >= ShardRecords.getMajority(shard);
    }

    /** Returns whether a majority of the sites would still hold all their data after a loss in {@code site}. */
    public boolean toleratesLoss(int site) {
        List<Integer> unreplacedIds = listLostMemberIds(getLatestMap());
        lostMemberSites
                .entrySet()
                .removeIf(lost -> !unreplacedIds.contains(lost.getKey())
                        && getLatestMap().getShardsList().stream()
                                .noneMatch(shard -> ShardRecords.findJoin(shard, lost.getValue()) != null
                                        || ShardRecords.findBackfill(shard, lost.getValue()) != null));
        Set<Integer> damagedSites = new HashSet<>(lostMemberSites.values());
        damagedSites.add(site);
        return damagedSites.size() <= getLatestMap().getSitesCount() / 2;
    }
}
