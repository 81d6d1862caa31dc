package io.kopra.core.model;

import io.kopra.api.proto.Member;
import java.util.BitSet;

/** Encodes the shards that a member is to store. */
public final class TargetShards {
    private TargetShards() {}

    public static BitSet getShards(Member member) {
        BitSet shards = new BitSet();
        if (member.getTargetBoundsCount() == 0) {
            shards.set(member.getFirstShard(), member.getFirstShard() + member.getShardCount());
        }
        for (int index = 0; index < member.getTargetBoundsCount(); index += 2) {
            shards.set(member.getTargetBounds(index), member.getTargetBounds(index + 1));
        }
        return shards;
    }

    public static Member.Builder setShards(Member.Builder member, BitSet shards) {
        member.setFirstShard(Math.max(0, shards.nextSetBit(0)))
                .setShardCount(shards.cardinality())
                .clearTargetBounds();
        for (int first = shards.nextSetBit(0); first >= 0; first = shards.nextSetBit(shards.nextClearBit(first))) {
            member.addTargetBounds(first).addTargetBounds(shards.nextClearBit(first));
        }
        return member.getTargetBoundsCount() == 2 ? member.clearTargetBounds() : member;
    }
}
