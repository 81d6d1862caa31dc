package io.kopra.core.membership;

import io.kopra.api.proto.Member;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Divides the shards among the nodes of one site. Each node gets one contiguous range, so it shares shards with only
 * two or three nodes of each other site of similar size. Range sizes may differ from the mean by a tolerance, which lets
 * the nodes near a change absorb it while the others keep their shards.
 */
final class RangePlanner {
    private static final double SIZE_TOLERANCE = 0.05;

    private RangePlanner() {}

    /**
     * Returns {@code owners} with ranges that cover all shards. Those that have a range keep their order, and nothing
     * changes if their ranges are already complete and even.
     */
    static List<Member> assignRanges(List<Member> owners, int shardCount) {
        List<Member> order = new ArrayList<>(owners);
        order.removeIf(owner -> owner.getShardCount() == 0);
        order.sort(Comparator.comparingInt(Member::getFirstShard));
        List<Integer> bounds = new ArrayList<>(List.of(0));
        for (int index = 1; index < order.size(); index++) {
            Member left = order.get(index - 1);
            bounds.add((left.getFirstShard()
                            + left.getShardCount()
                            + order.get(index).getFirstShard())
                    / 2);
        }
        for (Member owner : owners) {
            if (order.isEmpty()) {
                order.add(owner);
            } else if (owner.getShardCount() == 0 && order.size() < shardCount) {
                int index = chooseInsertionIndex(bounds, shardCount);
                bounds.add(index, getBound(bounds, index, shardCount));
                bounds = balanceBounds(bounds, shardCount);
                order.add(index, owner);
            }
        }
        bounds = balanceBounds(bounds, shardCount);
        List<Member> assigned = new ArrayList<>();
        for (int index = 0; index < order.size(); index++) {
            assigned.add(order.get(index).toBuilder()
                    .setFirstShard(bounds.get(index))
                    .setShardCount(getBound(bounds, index + 1, shardCount) - bounds.get(index))
                    .build());
        }
        return assigned;
    }

    /** Returns the index at which a new, empty range shifts the bounds least. */
    private static int chooseInsertionIndex(List<Integer> bounds, int shardCount) {
        int bestIndex = 0;
        long leastShift = Long.MAX_VALUE;
        for (int index = 0; index <= bounds.size(); index++) {
            List<Integer> candidate = new ArrayList<>(bounds);
            candidate.add(index, getBound(bounds, index, shardCount));
            List<Integer> balanced = balanceBounds(candidate, shardCount);
            long shift = IntStream.range(0, candidate.size())
                    .mapToLong(range -> Math.abs(balanced.get(range) - candidate.get(range)))
                    .sum();
            if (shift <= leastShift) {
                leastShift = shift;
                bestIndex = index;
            }
        }
        return bestIndex;
    }

    /**
     * Returns first shards near {@code bounds} whose ranges are all within the tolerance. One pass pushes each excess to
     * the right and another to the left. Both results are valid, so their mean is, and it shares the shift evenly.
     */
    private static List<Integer> balanceBounds(List<Integer> bounds, int shardCount) {
        int count = bounds.size();
        double meanSize = (double) shardCount / count;
        int minSize = (int) Math.min(Math.floor(meanSize), Math.rint(meanSize * (1 - SIZE_TOLERANCE)));
        int maxSize = (int) Math.max(Math.ceil(meanSize), Math.rint(meanSize * (1 + SIZE_TOLERANCE)));
        int[] forward = clampBounds(count, bounds::get, shardCount, minSize, maxSize);
        int[] backward =
                clampBounds(count, index -> shardCount - bounds.get(count - index), shardCount, minSize, maxSize);
        return new ArrayList<>(IntStream.range(0, count)
                .mapToObj(index -> (forward[index] + shardCount - backward[count - index]) / 2)
                .toList());
    }

    private static int[] clampBounds(
            int count, IntFunction<Integer> preferredBound, int shardCount, int minSize, int maxSize) {
        int[] bounds = new int[count + 1];
        for (int index = 1; index < count; index++) {
            bounds[index] = Math.clamp(
                    (long) preferredBound.apply(index),
                    Math.max(bounds[index - 1] + minSize, shardCount - (count - index) * maxSize),
                    Math.min(bounds[index - 1] + maxSize, shardCount - (count - index) * minSize));
        }
        bounds[count] = shardCount;
        return bounds;
    }

    private static int getBound(List<Integer> bounds, int index, int shardCount) {
        return index < bounds.size() ? bounds.get(index) : shardCount;
    }
}
