package io.kopra.bench.measure;

import io.kopra.api.Shards;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.ShardMap;
import io.kopra.api.proto.Site;
import java.util.List;

/** The site or the single node that fails in an outage. */
public sealed interface OutageTarget {
    static OutageTarget findSite(ShardMap shardMap, String siteName) {
        List<String> siteNames =
                shardMap.getSitesList().stream().map(Site::getName).toList();
        if (!siteNames.contains(siteName)) {
            throw new IllegalArgumentException("--outage-site must be one of " + siteNames + ", but is " + siteName);
        }
        return new WholeSite(siteNames.indexOf(siteName), siteName);
    }

    static OutageTarget findNode(ShardMap shardMap, String nodeName) {
        List<String> nodeNames =
                shardMap.getMembersList().stream().map(Member::getNodeName).toList();
        if (!nodeNames.contains(nodeName)) {
            throw new IllegalArgumentException("--outage-node must be one of " + nodeNames + ", but is " + nodeName);
        }
        return new SingleNode(shardMap.getMembers(nodeNames.indexOf(nodeName)), shardMap);
    }

    int site();

    String siteName();

    /** Returns whether the voter of {@code groupId} in {@link #site} fails. */
    boolean storesGroup(String groupId);

    record WholeSite(int site, String siteName) implements OutageTarget {
        @Override
        public boolean storesGroup(String groupId) {
            return true;
        }
    }

    record SingleNode(Member member, ShardMap shardMap) implements OutageTarget {
        @Override
        public int site() {
            return member.getSite();
        }

        @Override
        public String siteName() {
            return shardMap.getSites(site()).getName();
        }

        @Override
        public boolean storesGroup(String groupId) {
            int shard = Shards.computeShard(groupId, shardMap.getShardsCount());
            return shardMap.getShards(shard).getMemberIds(site()) == member.getMemberId();
        }
    }
}
