package io.kopra.core.model;

import io.kopra.api.proto.Member;
import io.kopra.api.proto.ShardMap;
import java.util.List;
import java.util.stream.IntStream;

/** A node on a large machine runs several members, which fail together. Those of node a1 are a1, a1+1, a1+2, and so on. */
public final class MemberNames {
    private static final char SEPARATOR = '+';

    private MemberNames() {}

    public static String formatName(String nodeName, int memberIndex) {
        return memberIndex == 0 ? nodeName : nodeName + SEPARATOR + memberIndex;
    }

    public static List<String> listNames(String nodeName, int memberCount) {
        return IntStream.range(0, memberCount)
                .mapToObj(index -> formatName(nodeName, index))
                .toList();
    }

    /** Returns all members of the node with {@code name}, or else the one member with it. */
    public static List<Member> findMembers(ShardMap shardMap, String name) {
        return shardMap.getMembersList().stream()
                .filter(member -> member.getNodeName().equals(name)
                        || getNodeName(member.getNodeName()).equals(name))
                .toList();
    }

    public static String getNodeName(String memberName) {
        int index = memberName.indexOf(SEPARATOR);
        return index < 0 ? memberName : memberName.substring(0, index);
    }
}
