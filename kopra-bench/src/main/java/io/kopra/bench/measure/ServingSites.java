package io.kopra.bench.measure;

import io.kopra.api.Shards;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.ShardMap;
import io.kopra.api.proto.Site;
import io.kopra.api.proto.Succession;
import java.util.Arrays;
import java.util.List;

/** The site that serves each home's groups in each shard, by the statuses of one poll. Immutable. */
public final class ServingSites {
    /** By home site, then by shard. */
    private final int[][] servingSites;

    public ServingSites(ShardMap shardMap, ClusterSnapshot snapshot) {
        List<String> siteNames =
                shardMap.getSitesList().stream().map(Site::getName).toList();
        servingSites = new int[siteNames.size()][shardMap.getShardsCount()];
        for (int site = 0; site < servingSites.length; site++) {
            Arrays.fill(servingSites[site], site);
        }
        for (NodeStatus status : snapshot.statuses()) {
            for (Succession succession : status.getSuccessionsList()) {
                Arrays.fill(
                        servingSites[siteNames.indexOf(succession.getHomeSite())],
                        succession.getFirstShard(),
                        succession.getEndShard(),
                        siteNames.indexOf(succession.getServingSite()));
            }
        }
    }

    public int getServingSite(String groupId, int homeSite) {
        return servingSites[homeSite][Shards.computeShard(groupId, servingSites[homeSite].length)];
    }
}
