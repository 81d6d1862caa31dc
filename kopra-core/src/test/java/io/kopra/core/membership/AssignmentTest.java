package io.kopra.core.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.Site;
import io.kopra.core.model.MemberNames;
import io.kopra.core.model.TargetShards;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the target shards that {@link BlockLayout} and {@link BlockBalancer} compute for five sites. */
class AssignmentTest {
    private static final int SHARD_COUNT = 4096;
    private static final int SITE_COUNT = 5;
    private static final double MAX_LOAD_FACTOR = 1.35;
    private static final double MAX_MOVED_SHARES = 1.2;

    private List<Member> members = new ArrayList<>();
    private int lastMemberId;

    @ParameterizedTest
    @CsvSource({"1, 1, 2", "2, 16, 1.5", "3, 18, 1.34", "4, 32, 1.25", "6, 24, 1.26", "12, 48, 1.26", "200, 800, 1.3"})
    void newClusterSpreadsEachNodeOverFewVoterSets(int nodeCount, int maxVoterSetCount, double maxLoadFactor) {
        createLayout(1, nodeCount, nodeCount, nodeCount, nodeCount, nodeCount);

        assertEvenSizes(0.05);
        assertThat(countVoterSets()).isLessThanOrEqualTo(maxVoterSetCount);
        assertThat(computeMaxLoadFactor()).isLessThanOrEqualTo(maxLoadFactor);
    }

    @Test
    void sitesOfDifferentSizesAreSpreadToo() {
        createLayout(1, 24, 24, 39, 16, 16);

        assertEvenSizes(0.02);
        assertThat(computeMaxLoadFactor()).isLessThanOrEqualTo(1.27);
    }

    @ParameterizedTest
    @CsvSource({"1, 3, 2", "4, 96, 1.26"})
    void membersOfOneNodeAreSpreadOnlyOverOtherNodes(int nodeCount, int expectedVoterSetCount, double maxLoadFactor) {
        createLayout(3, nodeCount, nodeCount, nodeCount, nodeCount, nodeCount);

        assertEvenSizes(0.01);
        assertThat(countVoterSets()).isEqualTo(expectedVoterSetCount);
        assertThat(computeMaxLoadFactor()).isLessThanOrEqualTo(maxLoadFactor);
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5, 8, 16, 40, 200})
    void eachChangeMovesOneShareAndKeepsTheSpread(int nodeCount) {
        SplittableRandom random = new SplittableRandom(nodeCount);
        createLayout(1, nodeCount, nodeCount, nodeCount, nodeCount, nodeCount);
        for (int step = 0; step < 20; step++) {
            int site = random.nextInt(SITE_COUNT);
            List<Member> owners = listMembers(site);
            if (owners.size() == nodeCount || (owners.size() < nodeCount + 2 && random.nextBoolean())) {
                addNode(site, 1);
            } else {
                members.remove(owners.get(random.nextInt(owners.size())));
            }
            int largerCount = Math.max(owners.size(), listMembers(site).size());

            assertThat(balanceSite(site) * (double) largerCount / SHARD_COUNT).isLessThanOrEqualTo(MAX_MOVED_SHARES);

            assertEvenSizes(0.15);
            assertThat(computeMaxLoadFactor()).isLessThanOrEqualTo(MAX_LOAD_FACTOR);
            assertThat(balanceSite(site)).isZero();
        }
    }

    @Test
    void clusterThatGrowsFromOneNodeInEachSiteIsSpread() {
        createLayout(1, 1, 1, 1, 1, 1);
        for (int nodeCount = 2; nodeCount <= 8; nodeCount++) {
            for (int site = 0; site < SITE_COUNT; site++) {
                addNode(site, 1);
                var _ = balanceSite(site);
            }
            assertEvenSizes(0.15);
            assertThat(computeMaxLoadFactor()).isLessThanOrEqualTo(Math.max(MAX_LOAD_FACTOR, 1.1 + 1.0 / nodeCount));
        }
    }

    @Test
    void absentNodeGetsBackTheShardsThatItStillHas() {
        createLayout(1, 6, 6, 6, 6, 6);
        int[] voterIds = listOwnerIds(0);
        Member absent = members.removeFirst();
        var _ = balanceSite(0);
        members.add(TargetShards.setShards(absent.toBuilder(), new BitSet()).build());

        int movedCount = balanceSite(0, voterIds);

        assertThat(movedCount).isLessThan(absent.getShardCount() / 5);
    }

    private void createLayout(int membersPerNode, int... nodeCounts) {
        List<Site> sites = new ArrayList<>();
        for (int site = 0; site < SITE_COUNT; site++) {
            sites.add(Site.newBuilder().setName("site" + site).build());
            for (int index = 0; index < nodeCounts[site]; index++) {
                addNode(site, membersPerNode);
            }
        }
        members = new ArrayList<>(
                ShardMaps.createShardMap("test", sites, members, SHARD_COUNT).getMembersList());
    }

    private void addNode(int site, int memberCount) {
        for (String name : MemberNames.listNames("node" + lastMemberId, memberCount)) {
            members.add(Member.newBuilder()
                    .setMemberId(++lastMemberId)
                    .setSite(site)
                    .setNodeName(name)
                    .setAddress(name)
                    .build());
        }
    }

    private int balanceSite(int site) {
        return balanceSite(site, listOwnerIds(site));
    }

    /** Returns the number of shards whose new owner is not their voter in {@code voterIds}. */
    private int balanceSite(int site, int[] voterIds) {
        List<Member> owners = listMembers(site);
        members.removeIf(member -> member.getSite() == site);
        members.addAll(BlockBalancer.balanceSite(owners, members, SHARD_COUNT, shard -> voterIds[shard]));
        int[] ownerIds = listOwnerIds(site);
        assertThat(ownerIds).doesNotContain(0);
        assertThat(listMembers(site).stream().mapToInt(Member::getShardCount).sum())
                .isEqualTo(SHARD_COUNT);
        return (int) IntStream.range(0, SHARD_COUNT)
                .filter(shard -> ownerIds[shard] != voterIds[shard])
                .count();
    }

    private int[] listOwnerIds(int site) {
        int[] ownerIds = new int[SHARD_COUNT];
        listMembers(site)
                .forEach(member -> TargetShards.getShards(member).stream()
                        .forEach(shard -> ownerIds[shard] = member.getMemberId()));
        return ownerIds;
    }

    private void assertEvenSizes(double tolerance) {
        for (int site = 0; site < SITE_COUNT; site++) {
            double meanSize = (double) SHARD_COUNT / listMembers(site).size();
            assertThat(listMembers(site))
                    .map(Member::getShardCount)
                    .allMatch(size -> Math.abs(size - meanSize) <= tolerance * meanSize);
        }
    }

    /** Returns the highest factor by which a node's shards grow if it also serves those that it shares with one other node. */
    private double computeMaxLoadFactor() {
        Multiset<List<String>> pairs = HashMultiset.create();
        for (List<String> owners : listOwnerNames()) {
            List<String> nodes = owners.stream().map(MemberNames::getNodeName).toList();
            nodes.forEach(first -> nodes.forEach(second -> pairs.add(List.of(first, second))));
        }
        return pairs.elementSet().stream()
                .filter(pair -> !pair.getFirst().equals(pair.getLast()))
                .mapToDouble(
                        pair -> 1 + (double) pairs.count(pair) / pairs.count(List.of(pair.getFirst(), pair.getFirst())))
                .max()
                .orElseThrow();
    }

    private long countVoterSets() {
        return listOwnerNames().stream().distinct().count();
    }

    private List<List<String>> listOwnerNames() {
        List<List<String>> names = IntStream.range(0, SHARD_COUNT)
                .<List<String>>mapToObj(_ -> new ArrayList<>())
                .toList();
        members.forEach(member -> TargetShards.getShards(member).stream()
                .forEach(shard -> names.get(shard).add(member.getNodeName())));
        return names;
    }

    private List<Member> listMembers(int site) {
        return members.stream().filter(member -> member.getSite() == site).toList();
    }
}
