package io.kopra.core.model;

import io.kopra.api.proto.MapBranch;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.proto.NodeRecord;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses between two shard maps (journal/map-branches.md). They conflict if their layouts differ, and each is confirmed since their last common
 * ancestor, or if one has moved a shard that may have served under the other. Versions come from wall clocks, so they never decide a conflict.
 */
public final class MapConflicts {
    private static final Comparator<ShardMap> VERSION_ORDER =
            Comparator.comparingLong(ShardMap::getVersion).thenComparingLong(ShardMap::getBranchId);

    private MapConflicts() {}

    public static boolean haveConflict(ShardMap first, ShardMap second) {
        return findWinner(first, second) == null;
    }

    /** Returns the map that follows from both, or {@code own} if they conflict. Every node computes the same result. */
    public static ShardMap selectMap(ShardMap own, ShardMap received) {
        if (MapBranches.descendsFrom(own, received)) {
            return own;
        }
        if (MapBranches.isFalseAncestor(received, own)) {
            // Frames carry only a branch id and a version, so the other side sees the conflict only in a map of a new
            // branch.
            return ProvisionalMaps.supersedeMap(own, received);
        }
        ShardMap winner = findWinner(own, received);
        if (winner == null) {
            return own;
        }
        return ProvisionalMaps.supersedeMap(winner, VERSION_ORDER.compare(winner, own) == 0 ? received : own);
    }

    /**
     * Like {@link #selectMap}, if {@code received} is active, and {@code own} is inactive or evicted by it. {@code node}
     * leaves a conflicting branch if an operator has given its data up, or if that branch has moved none of its shards.
     */
    public static ShardMap selectActiveMap(ShardMap own, ShardMap received, NodeRecord node) {
        return haveConflict(own, received) && canLeaveBranch(own, received, node)
                ? ProvisionalMaps.supersedeMap(received, own)
                : selectMap(own, received);
    }

    /** Returns whether an operator has given up the member in the sender's branch, and not the sender in the member's. */
    public static boolean isEvictedBy(ShardMap own, ShardMap received, int memberId, int senderId) {
        return ShardRecords.isEvicted(received, memberId) && !ShardRecords.isEvicted(own, senderId);
    }

    /**
     * Returns whether {@code node} would keep a shard of {@code selected} whose logs its {@code own} branch may have continued
     * without that map's sources. Their entries would then be applied to each other's rows.
     */
    public static boolean keepsForkedShard(ShardMap own, ShardMap selected, NodeRecord node) {
        if (!haveConflict(own, selected) || canLeaveBranch(own, selected, node)) {
            return false;
        }
        MapBranch ancestor = MapBranches.findCommonAncestor(own, selected);
        return IntStream.range(0, own.getShardsCount()).anyMatch(index -> {
            Shard before = own.getShards(index);
            Shard after = selected.getShards(index);
            int unknownSourceCount = ShardRecords.countSources(
                    after, id -> id > ancestor.getLastMemberId() || ShardRecords.isEvicted(own, id));
            // A forced start skips only a minority, which the operator starts empty. That omits their replacements.
            boolean mayHaveSkippedReplacement = before.getResetToken() != after.getResetToken()
                    && ShardRecords.countSources(after, id -> id > ancestor.getLastMemberId()) > 0;
            return Stream.of(before, after)
                            .allMatch(shard -> ShardRecords.isStoredBy(shard, node.getSite(), node.getMemberId()))
                    && hasMoved(before, after, ancestor, node)
                    && (unknownSourceCount >= ShardRecords.getMajority(after) || mayHaveSkippedReplacement);
        });
    }

    private static @Nullable ShardMap findWinner(ShardMap first, ShardMap second) {
        List<ShardMap> maps = Stream.of(first, second).sorted(VERSION_ORDER).toList();
        ShardMap lower = maps.getFirst();
        ShardMap higher = maps.getLast();
        if (MapBranches.descendsFrom(higher, lower) && !MapBranches.isFalseAncestor(higher, lower)) {
            return higher;
        }
        MapBranch ancestor = MapBranches.findCommonAncestor(lower, higher);
        if (ProvisionalMaps.getConfirmedVersion(lower) <= ancestor.getLastVersion()) {
            return streamContestedShards(lower, higher, ancestor).findAny().isEmpty() ? higher : null;
        } else if (ProvisionalMaps.getConfirmedVersion(higher) <= ancestor.getLastVersion()) {
            return streamContestedShards(higher, lower, ancestor).findAny().isEmpty() ? lower : null;
        }
        return MapBranches.hashLayout(lower) == MapBranches.hashLayout(higher) ? higher : null;
    }

    /**
     * Returns the records in {@code own} of the shards that may have served in a new generation of that branch, while {@code other}
     * has given them other members. Those hold another history, so no node may choose between the two by itself.
     */
    private static Stream<Shard> streamContestedShards(ShardMap own, ShardMap other, MapBranch ancestor) {
        if (Math.min(own.getClusterVersion(), other.getClusterVersion()) < ClusterVersions.RELEASE_0_7) {
            return Stream.empty();
        }
        return IntStream.range(0, own.getShardsCount())
                .filter(index -> {
                    Shard ownRecord = own.getShards(index);
                    Shard otherRecord = other.getShards(index);
                    return ownRecord.getEpoch() > ancestor.getLastVersion()
                            && ownRecord.getGeneration() != otherRecord.getGeneration()
                            && !ownRecord.getMemberIdsList().equals(otherRecord.getMemberIdsList());
                })
                .mapToObj(own::getShards);
    }

    private static boolean canLeaveBranch(ShardMap own, ShardMap other, NodeRecord node) {
        MapBranch ancestor = MapBranches.findCommonAncestor(own, other);
        return node.getMemberId() <= ancestor.getLastMemberId()
                && (ShardRecords.isEvicted(other, node.getMemberId())
                        || (hasUnmovedShards(own, other, ancestor, node)
                                && streamContestedShards(own, other, ancestor)
                                        .noneMatch(shard ->
                                                ShardRecords.isStoredBy(shard, node.getSite(), node.getMemberId()))));
    }

    private static boolean hasUnmovedShards(ShardMap own, ShardMap other, MapBranch ancestor, NodeRecord node) {
        return MapBranches.hashLayout(own) == ancestor.getLayoutHash()
                || IntStream.range(0, own.getShardsCount())
                        .noneMatch(index -> hasMoved(own.getShards(index), other.getShards(index), ancestor, node));
    }

    /** Returns whether {@code node} stores the shard in either branch, and its own branch has given the shard other sources. */
    private static boolean hasMoved(Shard own, Shard other, MapBranch ancestor, NodeRecord node) {
        int[] sourceIds = ShardRecords.streamSourceIds(own).toArray();
        return Stream.of(own, other)
                        .anyMatch(shard -> ShardRecords.isStoredBy(shard, node.getSite(), node.getMemberId()))
                && own.getEpoch() > ancestor.getLastVersion()
                && (!Arrays.equals(
                                sourceIds, ShardRecords.streamSourceIds(other).toArray())
                        || Arrays.stream(sourceIds).anyMatch(memberId -> memberId > ancestor.getLastMemberId()));
    }
}
