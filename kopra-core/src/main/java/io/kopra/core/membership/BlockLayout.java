package io.kopra.core.membership;

import com.google.common.collect.Lists;
import com.google.common.math.IntMath;
import io.kopra.api.proto.Member;
import io.kopra.core.model.MemberNames;
import io.kopra.core.model.TargetShards;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Assigns all shards at once, so that each node shares equal parts of its shards with {@link #PEER_COUNT} nodes of every other
 * site, in as few voter sets as possible (journal/assignment.md).
 *
 * <p>The shards form a table of blocks, with a row for each node of the smallest site. Each site shifts each column by its own
 * offset, and divides the resulting rows among its nodes. The offsets form a difference matrix: for any two sites, the
 * differences are distinct, or equally frequent if there are fewer rows than columns.
 */
final class BlockLayout {
    /** A failed node's load goes to this many nodes of its successor site. More peers cost more CPU for each transaction. */
    static final int PEER_COUNT = 4;

    /** Bounds the search for offsets. */
    private static final int MAX_OFFSET_COUNT = 16;

    private final int rowCount;

    /** By site and column. */
    private final List<List<Integer>> offsets = new ArrayList<>();

    private BlockLayout(int siteCount, int rowCount) {
        this.rowCount = rowCount;
        List<Integer> offsetValues =
                IntStream.range(0, Math.min(rowCount, MAX_OFFSET_COUNT)).boxed().toList();
        for (int repeatCount = 1; offsets.isEmpty(); repeatCount++) {
            List<List<Integer>> columns = new ArrayList<>(List.of(List.of(0)));
            columns.addAll(Collections.nCopies(repeatCount * Math.min(rowCount, PEER_COUNT) - 1, offsetValues));
            var _ = tryAddOffsets(Lists.cartesianProduct(columns), siteCount, repeatCount);
        }
    }

    /** Returns {@code owners} with their target shards. */
    static List<Member> assignShards(List<Member> owners, int shardCount) {
        List<List<List<Member>>> nodesBySite = owners.stream()
                .collect(Collectors.groupingBy(Member::getSite, TreeMap::new, Collectors.toList()))
                .values()
                .stream()
                .map(BlockLayout::groupByNode)
                .toList();
        // The members of one node fail together, so spreading among them would gain nothing. Each is in its own slice
        // of the shards.
        int sliceCount =
                nodesBySite.stream().flatMap(List::stream).mapToInt(List::size).reduce(0, IntMath::gcd);
        Map<Integer, BitSet> shardsByMemberId = new HashMap<>();
        for (int slice = 0; slice < sliceCount; slice++) {
            List<List<BitSet>> targets = new ArrayList<>();
            for (List<List<Member>> nodes : nodesBySite) {
                List<Member> members = nodes.stream().flatMap(List::stream).toList();
                targets.add(new ArrayList<>());
                for (int index = slice; index < members.size(); index += sliceCount) {
                    targets.getLast()
                            .add(shardsByMemberId.computeIfAbsent(
                                    members.get(index).getMemberId(), _ -> new BitSet()));
                }
            }
            int firstShard = slice * shardCount / sliceCount;
            assignSlice(targets, firstShard, (slice + 1) * shardCount / sliceCount - firstShard);
        }
        return owners.stream()
                .map(owner -> TargetShards.setShards(
                                owner.toBuilder(), Objects.requireNonNull(shardsByMemberId.get(owner.getMemberId())))
                        .build())
                .toList();
    }

    private static List<List<Member>> groupByNode(List<Member> members) {
        return List.copyOf(members.stream()
                .collect(Collectors.groupingBy(
                        member -> MemberNames.getNodeName(member.getNodeName()),
                        LinkedHashMap::new,
                        Collectors.toList()))
                .values());
    }

    private static void assignSlice(List<List<BitSet>> targets, int firstShard, int shardCount) {
        var memberCounts = targets.stream().mapToInt(List::size).summaryStatistics();
        BlockLayout layout = new BlockLayout(targets.size(), memberCounts.getMin());
        if (shardCount < memberCounts.getMax() * layout.offsets.getFirst().size()) {
            layout = new BlockLayout(targets.size(), 1);
        }
        for (int site = 0; site < targets.size(); site++) {
            List<BitSet> members = targets.get(site);
            List<List<Integer>> rows = layout.listRows(site, shardCount);
            for (int row = 0; row < rows.size(); row++) {
                int rowSize = rows.get(row).size();
                for (int index = 0; index < rowSize; index++) {
                    members.get((row * rowSize + index) * members.size() / (rows.size() * rowSize))
                            .set(firstShard + rows.get(row).get(index));
                }
            }
        }
    }

    /** Returns the shards of each row. They alternate between its blocks, so that any part of a row is spread like the whole. */
    private List<List<Integer>> listRows(int site, int shardCount) {
        int columnCount = offsets.get(site).size();
        int minRowSize = shardCount / rowCount;
        List<List<Integer>> rows = IntStream.range(0, rowCount)
                .<List<Integer>>mapToObj(_ -> new ArrayList<>())
                .toList();
        int[] indexesInBlock = new int[shardCount];
        for (int row = 0, shard = 0; row < rowCount; row++) {
            // No site shifts column 0, so its extra shard leaves all rows within one shard of each other.
            int extraCount = Math.ceilDiv((row + 1) * shardCount, rowCount) - shard - minRowSize;
            for (int column = 0; column < columnCount; column++) {
                int blockSize = (minRowSize + column) / columnCount + (column == 0 ? extraCount : 0);
                for (int index = 0; index < blockSize; index++, shard++) {
                    indexesInBlock[shard] = index * columnCount + column;
                    rows.get(subtractOffset(row, offsets.get(site).get(column))).add(shard);
                }
            }
        }
        rows.forEach(row -> row.sort((first, second) -> indexesInBlock[first] - indexesInBlock[second]));
        return rows;
    }

    /** Searches depth first. {@code candidates} are the offsets that suit all sites in {@link #offsets}. */
    private boolean tryAddOffsets(List<List<Integer>> candidates, int siteCount, int repeatCount) {
        // Only differences matter, so the first site needs no alternative.
        for (List<Integer> chosen : offsets.isEmpty() ? candidates.subList(0, 1) : candidates) {
            offsets.add(chosen);
            List<List<Integer>> remaining = candidates.stream()
                    .filter(other -> countMaxRepeats(chosen, other) <= repeatCount)
                    .toList();
            if (offsets.size() == siteCount || tryAddOffsets(remaining, siteCount, repeatCount)) {
                return true;
            }
            offsets.removeLast();
        }
        return false;
    }

    private int countMaxRepeats(List<Integer> first, List<Integer> second) {
        int[] counts = new int[rowCount];
        int maxCount = 0;
        for (int column = 0; column < first.size(); column++) {
            maxCount = Math.max(maxCount, ++counts[subtractOffset(first.get(column), second.get(column))]);
        }
        return maxCount;
    }

    /** A cyclic group of four elements has no difference matrix for five sites, but the group of XOR has. */
    private int subtractOffset(int row, int offset) {
        return IntMath.isPowerOfTwo(rowCount) ? row ^ offset : Math.floorMod(row - offset, rowCount);
    }
}
