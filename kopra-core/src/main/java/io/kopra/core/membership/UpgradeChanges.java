package io.kopra.core.membership;

import io.kopra.api.KopraException;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import io.kopra.api.proto.UpgradeFinalization;
import io.kopra.core.model.ClusterVersions;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.model.SupportedVersions;
import java.util.List;
import java.util.Map;

/** Raises the cluster version of a shard map. Each method returns {@code shardMap} itself if that already has the version. */
final class UpgradeChanges {
    private UpgradeChanges() {}

    /** Throws {@link KopraException} if a member that has answered would stop, or if the silent ones could stop a shard. */
    static ShardMap finalizeUpgrade(ShardMap shardMap, UpgradeFinalization finalization) {
        int version = finalization.getClusterVersion();
        int currentVersion = ClusterVersions.getVersion(shardMap);
        if (version <= currentVersion) {
            return shardMap;
        }
        if (currentVersion < new SupportedVersions(version).getLowest()) {
            throw createRefusal("Cluster version %d cannot follow version %d".formatted(version, currentVersion));
        }
        Map<Integer, Integer> highestVersions = finalization.getHighestVersionsMap();
        List<String> outdatedNames = shardMap.getMembersList().stream()
                .filter(member -> highestVersions.getOrDefault(member.getMemberId(), version) < version)
                .map(Member::getNodeName)
                .toList();
        if (!outdatedNames.isEmpty()) {
            throw createRefusal("The builds of %s do not support cluster version %d; upgrade them first"
                    .formatted(outdatedNames, version));
        }
        for (int index = 0; index < shardMap.getShardsCount(); index++) {
            Shard shard = shardMap.getShards(index);
            int upgradedCount = ShardRecords.countSources(shard, highestVersions::containsKey);
            if (upgradedCount < ShardRecords.getMajority(shard)) {
                throw createRefusal(
                        "Shard %d has %d running voters that support cluster version %d, and it needs %d; start the nodes that are down"
                                .formatted(index, upgradedCount, version, ShardRecords.getMajority(shard)));
            }
        }
        return raiseVersion(shardMap, version);
    }

    static ShardMap raiseVersion(ShardMap shardMap, int version) {
        return version <= ClusterVersions.getVersion(shardMap)
                ? shardMap
                : shardMap.toBuilder()
                        .setVersion(shardMap.getVersion() + 1)
                        .setClusterVersion(version)
                        .build();
    }

    private static KopraException createRefusal(String reason) {
        return new KopraException(ErrorCode.INVALID_REQUEST, reason);
    }
}
