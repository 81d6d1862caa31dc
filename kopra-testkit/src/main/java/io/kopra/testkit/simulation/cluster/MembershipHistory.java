package io.kopra.testkit.simulation.cluster;

import static java.util.Objects.requireNonNull;

import io.kopra.api.proto.ShardMap;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.WalBatch;
import io.kopra.core.replica.StoreKeys;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** Every shard map of a run, and the members whose data a fault has destroyed. */
public final class MembershipHistory {
    private final NavigableMap<Long, ShardMap> mapsByVersion = new TreeMap<>();
    private final Map<Integer, Integer> lostMemberSites = new TreeMap<>();

    /** By site, the highest version that one of its nodes has saved. */
    private final long[] savedVersions;

    MembershipHistory(ShardMap initialShardMap) {
        savedVersions = new long[initialShardMap.getSitesCount()];
        Arrays.fill(savedVersions, initialShardMap.getVersion());
        recordMap(initialShardMap);
    }

    public static List<ShardMap> listSavedMaps(WalBatch batch) {
        return batch.getMetadataWritesList().stream()
                .filter(write -> write.getKey().equals(StoreKeys.SHARD_MAP))
                .map(write -> StoredMessages.parseMessage(ShardMap.parser(), write.getValue()))
                .toList();
    }

    void recordMap(ShardMap shardMap) {
        if (!mapsByVersion.computeIfAbsent(shardMap.getVersion(), _ -> shardMap).equals(shardMap)) {
            throw new Violation("one map", "Two different shard maps have version " + shardMap.getVersion());
        }
    }

    void recordSavedMap(int site, ShardMap shardMap) {
        recordMap(shardMap);
        savedVersions[site] = Math.max(savedVersions[site], shardMap.getVersion());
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

    /** Returns whether a majority of the sites would still hold all their data after a loss in {@code site}. */
    public boolean toleratesLoss(int site) {
        ShardMap shardMap = findMajorityMap();
        List<Integer> unreplacedIds = listLostMemberIds(shardMap);
        lostMemberSites
                .entrySet()
                .removeIf(lost -> !unreplacedIds.contains(lost.getKey())
                        && shardMap.getShardsList().stream()
                                .noneMatch(shard -> ShardRecords.findJoin(shard, lost.getValue()) != null));
        Set<Integer> damagedSites = new HashSet<>(lostMemberSites.values());
        damagedSites.add(site);
        return damagedSites.size() <= shardMap.getSitesCount() / 2;
    }

    /** Returns the latest map that a majority of the sites has reached. The next loss may destroy every copy of a later one. */
    private ShardMap findMajorityMap() {
        long version = Arrays.stream(savedVersions).sorted().toArray()[savedVersions.length / 2];
        return requireNonNull(mapsByVersion.get(version));
    }
}
