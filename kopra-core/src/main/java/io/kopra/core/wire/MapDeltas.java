package io.kopra.core.wire;

import com.google.common.hash.Hashing;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.proto.MapDelta;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Encodes a shard map as its differences from an earlier one. */
public final class MapDeltas {
    private MapDeltas() {}

    public static MapDelta computeDelta(ShardMap base, ShardMap target) {
        MapDelta.Builder delta = MapDelta.newBuilder().setMapHash(hashMap(target));
        ShardMap.Builder changed = target.toBuilder().clearMembers().clearShards();
        if (target.getBranchId() == base.getBranchId()) {
            changed.clearEarlierBranches();
        }
        Map<Integer, Member> baseMembers = indexMembers(base);
        for (Member member : target.getMembersList()) {
            if (!Objects.equals(member, baseMembers.remove(member.getMemberId()))) {
                changed.addMembers(member);
            }
        }
        Map<Shard, MapDelta.ShardChange.Builder> changesByRecord = new HashMap<>();
        for (int index = 0; index < target.getShardsCount(); index++) {
            if (!target.getShards(index).equals(base.getShards(index))) {
                changesByRecord
                        .computeIfAbsent(
                                target.getShards(index),
                                record -> delta.addShardChangesBuilder().setRecord(record))
                        .addShards(index);
            }
        }
        return delta.setChangedMap(changed)
                .addAllRemovedMemberIds(baseMembers.keySet())
                .build();
    }

    /** Returns the target of {@code delta}, or null if {@code known} differs from it in a part that {@code delta} omits. */
    public static @Nullable ShardMap applyDelta(ShardMap known, MapDelta delta) {
        ShardMap.Builder target =
                delta.getChangedMap().toBuilder().clearMembers().addAllShards(known.getShardsList());
        if (target.getEarlierBranchesCount() == 0) {
            target.addAllEarlierBranches(known.getEarlierBranchesList());
        }
        Map<Integer, Member> members = indexMembers(known);
        delta.getRemovedMemberIdsList().forEach(members::remove);
        members.putAll(indexMembers(delta.getChangedMap()));
        for (MapDelta.ShardChange change : delta.getShardChangesList()) {
            change.getShardsList().forEach(index -> target.setShards(index, change.getRecord()));
        }
        ShardMap result = target.addAllMembers(members.values()).build();
        return hashMap(result) == delta.getMapHash() ? result : null;
    }

    /** A map lists its members in the order of their ids. */
    private static Map<Integer, Member> indexMembers(ShardMap shardMap) {
        Map<Integer, Member> members = new TreeMap<>();
        shardMap.getMembersList().forEach(member -> members.put(member.getMemberId(), member));
        return members;
    }

    private static long hashMap(ShardMap shardMap) {
        return Hashing.farmHashFingerprint64().hashBytes(shardMap.toByteArray()).asLong();
    }
}
