package io.kopra.core.membership;

import com.google.common.collect.Lists;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.model.NodeSettings;
import java.util.List;

/** A node reaches all members through one relay in each subtree, so its connections do not grow with the cluster. */
final class MemberTree {
    private MemberTree() {}

    static List<List<Member>> listSubtrees(ShardMap shardMap, NodeSettings settings) {
        return Lists.partition(
                shardMap.getMembersList(),
                Math.ceilDiv(shardMap.getMembersCount(), settings.capacity().maxRelayCount()));
    }
}
