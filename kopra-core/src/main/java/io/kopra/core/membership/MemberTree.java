package io.kopra.core.membership;

import com.google.common.collect.Lists;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.ShardMap;
import java.util.List;

/** A node reaches all members through one relay in each subtree, so its connections do not grow with the cluster. */
final class MemberTree {
    /** Also the size of a subtree at 1,024 members. */
    static final int MAX_SUBTREE_COUNT = 32;

    private MemberTree() {}

    static List<List<Member>> listSubtrees(ShardMap shardMap) {
        return Lists.partition(shardMap.getMembersList(), Math.ceilDiv(shardMap.getMembersCount(), MAX_SUBTREE_COUNT));
    }
}
