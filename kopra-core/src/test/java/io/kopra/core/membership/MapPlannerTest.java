package io.kopra.core.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.Maps;
import io.kopra.api.KopraException;
import io.kopra.api.Limits;
import io.kopra.api.proto.LostMembers;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.MemberState;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.Replacement;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import io.kopra.api.proto.Site;
import io.kopra.core.model.ClusterVersions;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.AdmissionRequest;
import io.kopra.core.proto.MemberReport;
import io.kopra.junit.KnownBug;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the planner and the operator's changes against members that copy a shard at once. */
@Tag("slow")
class MapPlannerTest {
    private static final int MAX_PEER_COUNT = 44;
    private static final long SHARD_BYTES = 1_000;

    private final Map<String, Integer> capacitiesInShards = new HashMap<>();
    private final Set<String> fullNodeNames = new HashSet<>();
    private final Set<String> namesWithoutSpace = new HashSet<>();
    private final Set<String> setAsideNodeNames = new HashSet<>();
    private final Set<String> erasingNodeNames = new HashSet<>();
    private final Set<Integer> downIds = new HashSet<>();
    private final Set<Integer> deadIds = new HashSet<>();
    private final Map<Integer, List<Integer>> skippedIds = new HashMap<>();
    private List<String> siblingAddresses = List.of();
    private ShardMap shardMap = createMap(5, 2, 64);
    private int joinCount;
    private boolean stallsBackfills;

    @Test
    void movesNoShardThatWouldLeaveAProcedureToAMinority() {
        List.of(0, 1, 2).forEach(site -> addNode("bare" + site, site));
        planOnce(Map.of(11, 1L, 12, 1L, 13, 1L));
        for (int round = 0; round < 100; round++) {
            planOnce(Map.of());
        }

        assertThat(shardMap.getShardsList())
                .map(shard -> ShardRecords.countVoters(shard, id -> id > 10))
                .contains(2)
                .doesNotContain(3);
    }

    @Test
    void drainedNodeIsRemovedOnlyAfterAProbe() {
        applyChange(MembershipChange.newBuilder().setDrain("a0"));
        settleMap();
        applyChange(MembershipChange.newBuilder().setDecommission("a0"));

        shardMap = MapPlanner.planMap(shardMap, Observations.NONE);
        settleMap();

        assertThat(shardMap.getMembersCount()).isEqualTo(9);
        assertThat(shardMap.getRemovedAddressesList()).isEmpty();
    }

    @Test
    void wipedNodeReturnsWithAllItsNewMembers() {
        siblingAddresses = List.of("b0:2", "b0:3");
        planOnce(Map.of(getMember("b0").getMemberId(), 1L));
        settleMap();
        planOnce(Map.of(getMember("b0").getMemberId(), 2L));
        settleMap();

        assertThat(shardMap.getMembersCount()).isEqualTo(12);
        assertThat(List.of(getMember("b0+1"), getMember("b0+2")))
                .allMatch(member -> countStoredShards(member) > 0)
                .map(Member::getAddress)
                .isEqualTo(siblingAddresses);
    }

    @Test
    void nodeThatWasDeclaredLostReturnsWithAllItsNewMembers() {
        MapEditor editor = new MapEditor(shardMap);
        OperatorChanges.vacateMembers(editor, Set.of(getMember("b0").getMemberId()));
        shardMap = editor.buildMap();
        siblingAddresses = List.of("b0:2");

        planOnce(Map.of(getMember("b0").getMemberId(), 1L));

        assertThat(shardMap.getMembersList()).map(Member::getNodeName).contains("b0+1");
    }

    /** Seed 92001501. */
    @Test
    void keepsAnAbandonedMemberWhileItExecutesARecovery() {
        List<Member> forcedMembers = createMapWithTwoForcedMembers();
        Member executor = getMember("b0");
        MapEditor editor = new MapEditor(shardMap);
        editor.abandonMember(executor, forcedMembers.getFirst());
        editor.setRecoveryMemberId(executor.getMemberId());
        shardMap = editor.buildMap();

        planOnce(Map.of());

        assertThat(shardMap.getMembersList()).extracting(Member::getMemberId).contains(executor.getMemberId());
    }

    @Test
    void abandonsNoTwoMembersThatAreSourcesOfEachOthersShards() {
        List<Member> forcedMembers = createMapWithTwoForcedMembers();
        downIds.add(forcedMembers.getLast().getMemberId());
        abandonSkippedMember(forcedMembers.getFirst(), getMember("b0"));
        downIds.add(getMember("c0").getMemberId());
        skippedIds.put(forcedMembers.getLast().getMemberId(), List.copyOf(downIds));
        planOnce(Map.of());
        downIds.clear();

        assertAbandonedMembersAreRebuilt();
    }

    @Test
    @KnownBug(name = "stored_abandoned_cycle_never_rebuilt", failure = "the abandoned members after all nodes returned")
    void rebuildsAStoredCycleOfAbandonedMembersWithoutAnotherNode() {
        storeCycleOfAbandonedMembers();

        assertAbandonedMembersAreRebuilt();
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "2, 1", "1, 2", "2, 2"})
    void addedNodesEndAStoredCycleOfAbandonedMembers(int site, int nodeCount) {
        storeCycleOfAbandonedMembers();

        IntStream.range(0, nodeCount).forEach(index -> addNode("new" + index, site));

        assertAbandonedMembersAreRebuilt();
    }

    @Test
    void replacementTakesTheJoinsOfAStoppedSubstitute() {
        assertReplacedSubstituteEndsAStoredCycle(0);
    }

    @Test
    void replacementTakesTheCopiedShardsOfAStoppedSubstitute() {
        assertReplacedSubstituteEndsAStoredCycle(2);
    }

    private void assertReplacedSubstituteEndsAStoredCycle(int finishedJoinCount) {
        int site = 1;
        storeCycleOfAbandonedMembers();
        addNode("stopped", site);
        planOnce(Map.of(getMember("stopped").getMemberId(), 1L));
        planOnce(Map.of());
        int stoppedId = getMember("stopped").getMemberId();
        MapEditor editor = new MapEditor(shardMap);
        List<Integer> joinedIndexes = IntStream.range(0, shardMap.getShardsCount())
                .filter(index ->
                        ShardRecords.streamJoinerIds(shardMap.getShards(index)).anyMatch(id -> id == stoppedId))
                .boxed()
                .toList();
        assertThat(joinedIndexes).hasSizeGreaterThan(finishedJoinCount);
        joinedIndexes.subList(0, finishedJoinCount).forEach(index -> editor.finishJoin(index, site));
        shardMap = editor.buildMap();
        downIds.add(stoppedId);
        MembershipChange.Builder change = MembershipChange.newBuilder();
        change.getReplaceBuilder().setNodeName("stopped").setNewNodeName("new").setNewAddress("new:1");

        applyChange(change);

        assertAbandonedMembersAreRebuilt();
        assertThat(shardMap.getMembersList()).extracting(Member::getNodeName).doesNotContain("stopped");
    }

    /** Release 0.4.0 could abandon b0 in the shards of one forced member, and c0 in those of another. */
    private void storeCycleOfAbandonedMembers() {
        List<Member> forcedMembers = createMapWithTwoForcedMembers();
        MapEditor editor = new MapEditor(shardMap);
        editor.abandonMember(getMember("b0"), forcedMembers.getFirst());
        editor.abandonMember(getMember("c0"), forcedMembers.getLast());
        shardMap = editor.buildMap();
    }

    /** Returns the two members of site 0 that do not vote in the system shard. */
    private List<Member> createMapWithTwoForcedMembers() {
        shardMap = ShardMaps.createShardMap(
                "test",
                createMap(3, 1, 64).getSitesList(),
                List.of(
                        createNode("a0", 0),
                        createNode("a1", 0),
                        createNode("a2", 0),
                        createNode("b0", 1),
                        createNode("c0", 2)),
                64);
        int systemVoterId =
                shardMap.getShards(ShardRecords.computeSystemShard(shardMap)).getMemberIds(0);
        return listMembers(0).stream()
                .filter(member -> member.getMemberId() != systemVoterId)
                .toList();
    }

    private void assertAbandonedMembersAreRebuilt() {
        for (int round = 0; round < 100; round++) {
            planOnce(shardMap.getMembersList().stream()
                    .filter(member -> member.getState() == MemberState.INVITED)
                    .collect(Collectors.toMap(Member::getMemberId, _ -> 1L)));
        }

        assertThat(shardMap.getMembersList())
                .filteredOn(Member::getIsAbandoned)
                .as("the abandoned members after all nodes returned")
                .isEmpty();
        assertThat(ShardMaps.isConverged(shardMap)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 10, 50, 200})
    void addedNodeGetsAnEvenShareWithFewMovesAndFewPeers(int nodesPerSite) {
        shardMap = createMap(5, nodesPerSite, 4096);
        assertThat(ShardMaps.isConverged(shardMap)).isTrue();
        addNode("new", 0);
        settleMap();
        assertEvenLoad();
        assertThat(joinCount).isLessThanOrEqualTo((int) (1.2 * 4096 / (nodesPerSite + 1)));
        assertThat(countMaxPeers()).isLessThanOrEqualTo(MAX_PEER_COUNT);
    }

    @Test
    void growthFromFiveToSixNodesPerSiteMovesOnlyTheNewShare() {
        shardMap = createMap(5, 5, 4096);

        IntStream.range(0, 5).forEach(site -> addNode("new" + site, site));
        settleMap();

        assertEvenLoad();

        assertThat(joinCount).isLessThanOrEqualTo((int) (1.05 * 5 * 4096 / 6));
        assertThat(countMaxPeers()).isLessThanOrEqualTo(MAX_PEER_COUNT);
    }

    @Test
    void randomChangesKeepTheLoadEvenAndThePeersFew() {
        SplittableRandom random = new SplittableRandom(1);
        shardMap = createMap(5, 12, 1024);
        for (int step = 0; step < 60; step++) {
            int site = random.nextInt(5);
            List<Member> members = listMembers(site);
            if (members.size() <= 9 || (members.size() < 15 && random.nextBoolean())) {
                addNode("new" + step, site);
            } else {
                applyChange(MembershipChange.newBuilder()
                        .setDecommission(
                                members.get(random.nextInt(members.size())).getNodeName()));
            }
            settleMap();
            assertEvenLoad();
            assertThat(countMaxPeers()).isLessThanOrEqualTo(MAX_PEER_COUNT);
        }
    }

    @Test
    void contiguousRangesAreConvertedWithoutOverfillingAMember() {
        ShardMap expectedMap = createMap(5, 5, 500);
        ShardMap.Builder contiguous = expectedMap.toBuilder().clearHasBlockLayout();
        for (Member.Builder member : contiguous.getMembersBuilderList()) {
            int firstShard = (member.getMemberId() - 1) % 5 * 100;
            member.clearTargetBounds().setFirstShard(firstShard).setShardCount(100);
            IntStream.range(firstShard, firstShard + 100)
                    .forEach(index ->
                            contiguous.getShardsBuilder(index).setMemberIds(member.getSite(), member.getMemberId()));
        }
        shardMap = contiguous.build();

        for (int round = 0; round < 100; round++) {
            planOnce(Map.of());
            assertThat(shardMap.getMembersList()).allMatch(member -> countStoredShards(member) <= 115);
        }

        assertThat(shardMap.getMembersList()).isEqualTo(expectedMap.getMembersList());
        assertThat(ShardMaps.isConverged(shardMap)).isTrue();
        assertThat(Set.copyOf(shardMap.getShardsList())).hasSameSizeAs(Set.copyOf(expectedMap.getShardsList()));
    }

    @Test
    void shardsWithEqualMembersShareOneEpochAfterTheirMoves() {
        applyChange(MembershipChange.newBuilder().setDrain("a0"));

        settleMap();

        assertThat(shardMap.getShardsList().stream().distinct().map(Shard::getMemberIdsList))
                .doesNotHaveDuplicates();
    }

    @Test
    void memberGetsNoMoreShardsThanItsDiskHolds() {
        capacitiesInShards.put("a1", 40);
        downIds.add(getMember("a0").getMemberId());
        deadIds.addAll(downIds);

        IntStream.range(0, 20).forEach(_ -> planOnce(Map.of()));

        assertThat(countStoredShards(getMember("a1"))).isEqualTo(40);
        assertThat(namesWithoutSpace).containsExactly("a1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void shardsWhoseTargetHasNoSpaceMoveToAnotherMember(boolean isSourceDead) {
        shardMap = createMap(3, 3, 96);
        capacitiesInShards.put("a1", 36);
        if (isSourceDead) {
            downIds.add(getMember("a0").getMemberId());
            deadIds.addAll(downIds);
        } else {
            applyChange(MembershipChange.newBuilder().setDrain("a0"));
        }

        IntStream.range(0, 60).forEach(_ -> planOnce(Map.of()));

        assertThat(countStoredShards(getMember("a1"))).isEqualTo(36);
        assertThat(countStoredShards(getMember("a2"))).isEqualTo(60);
        long version = shardMap.getVersion();
        planOnce(Map.of());
        assertThat(shardMap.getVersion()).isEqualTo(version);
    }

    /** A disk counts as full until it has a quarter more than its reserve, and reports that quarter as free. */
    @Test
    void shardsWhoseTargetCountsAsFullMoveToAnotherMember() {
        shardMap = createMap(3, 3, 96);
        fullNodeNames.add("a1");
        applyChange(MembershipChange.newBuilder().setDrain("a0"));

        IntStream.range(0, 60).forEach(_ -> planOnce(Map.of()));

        assertThat(countStoredShards(getMember("a2"))).isEqualTo(64);
    }

    @Test
    void deadMembersShardsLeaveAVoterWhoseDiskBecomesFullDuringItsBackfill() {
        shardMap = createMap(3, 3, 96);
        stallsBackfills = true;
        downIds.add(getMember("a0").getMemberId());
        deadIds.addAll(downIds);
        IntStream.range(0, 20).forEach(_ -> planOnce(Map.of()));
        assertThat(countStoredShards(getMember("a1"))).isEqualTo(48);

        fullNodeNames.add("a1");
        IntStream.range(0, 20).forEach(_ -> planOnce(Map.of()));

        assertThat(countStoredShards(getMember("a1"))).isEqualTo(32);
        assertThat(countStoredShards(getMember("a2"))).isEqualTo(64);
        long version = shardMap.getVersion();
        planOnce(Map.of());
        assertThat(shardMap.getVersion()).isEqualTo(version);
    }

    @ParameterizedTest
    @CsvSource({"2, 0", "3, 1"})
    void mapRecordsTheReusedAddressOfAStoppedAndRemovedMember(int clusterVersion, int expectedCount) {
        shardMap = shardMap.toBuilder()
                .setClusterVersion(clusterVersion)
                .addAllRemovedAddresses(List.of("added:1", "changed:1"))
                .build();

        addNode("added", 0);
        applyChange(MembershipChange.newBuilder()
                .setSetAddress(Member.newBuilder().setNodeName("a1").setAddress("changed:1")));

        assertThat(shardMap.getRemovedAddressesList()).isEmpty();
        assertThat(shardMap.getUnerasedAddressesList()).hasSize(2 * expectedCount);
    }

    @Test
    void mapRecordsTheDiskOfAMemberThatAnEmptyNodeReplaces() {
        shardMap = shardMap.toBuilder()
                .setClusterVersion(ClusterVersions.RELEASE_0_7)
                .build();
        MapEditor editor = new MapEditor(shardMap);
        OperatorChanges.vacateMembers(editor, Set.of(getMember("a0").getMemberId()));
        shardMap = editor.buildMap();

        for (String nodeName : List.of("a0", "b0")) {
            planOnce(Map.of(getMember(nodeName).getMemberId(), 1L));
            settleMap();
        }

        assertThat(shardMap.getUnerasedAddressesList()).containsExactly("a0:1", "b0:1");
    }

    @Test
    void mapRecordsOnlyTheRunningMemberThatKeepsDataAfterItsRemoval() {
        shardMap = shardMap.toBuilder()
                .setClusterVersion(ClusterVersions.RELEASE_0_7)
                .build();
        setAsideNodeNames.add("a0");

        for (String nodeName : List.of("a0", "b0")) {
            applyChange(MembershipChange.newBuilder().setDecommission(nodeName));
            settleMap();
        }

        assertThat(shardMap.getMembersCount()).isEqualTo(8);
        assertThat(shardMap.getUnerasedAddressesList()).containsExactly("a0:1");
    }

    @Test
    void runningMemberIsRemovedOnlyAfterItsErasure() {
        shardMap = shardMap.toBuilder()
                .setClusterVersion(ClusterVersions.RELEASE_0_7)
                .build();
        applyChange(MembershipChange.newBuilder().setDrain("a0"));
        settleMap();
        erasingNodeNames.add("a0");
        applyChange(MembershipChange.newBuilder().setDecommission("a0"));

        IntStream.range(0, 3).forEach(_ -> planOnce(Map.of()));
        assertThat(shardMap.getMembersList()).extracting(Member::getNodeName).contains("a0");

        downIds.add(listMembers(0).getFirst().getMemberId());
        planOnce(Map.of());
        assertThat(shardMap.getRemovedAddressesList()).containsExactly("a0:1");
    }

    @Test
    void plannedMovesAreBoundedAndStartOnlyInIntactShards() {
        applyChange(MembershipChange.newBuilder().setDrain("a0"));
        listMembers(2).forEach(member -> downIds.add(member.getMemberId()));
        IntStream.range(0, 3).forEach(_ -> planOnce(Map.of()));
        assertThat(joinCount).isZero();
        downIds.clear();
        planOnce(Map.of());
        assertThat(joinCount).isEqualTo(4);
    }

    @Test
    void replacementMovesExactlyTheShardsOfTheOldNode() {
        MembershipChange.Builder change = MembershipChange.newBuilder()
                .setReplace(Replacement.newBuilder()
                        .setNodeName("a0")
                        .setNewNodeName("new")
                        .setNewAddress("new:1"));
        applyChange(change);
        assertThat(OperatorChanges.applyChange(shardMap, change.build(), 1, 7)).isSameAs(shardMap);
        settleMap();
        assertThat(joinCount).isEqualTo(32);
        assertThat(listMembers(0)).extracting(Member::getNodeName).containsExactly("a1", "new");
    }

    @Test
    void rowsThatAreNotFetchedYetCountAgainstTheDisk() {
        shardMap = createMap(3, 2, 64);
        capacitiesInShards.put("c1", 40);
        stallsBackfills = true;
        downIds.add(getMember("c0").getMemberId());
        deadIds.add(getMember("c0").getMemberId());

        for (int round = 0; round < 20; round++) {
            planOnce(Map.of());
        }

        assertThat(countStoredShards(getMember("c1"))).isEqualTo(40);
    }

    /** A node with two members is replaced by a node with one. */
    @Test
    void invitedReplacementMayTakeTheShardsOfASecondMember() {
        MembershipChange.Builder change = MembershipChange.newBuilder();
        change.getReplaceBuilder().setNodeName("a0").setNewNodeName("new").setNewAddress("new:1");
        applyChange(change);

        applyChange(MembershipChange.newBuilder().setDecommission("a1"));

        settleMap();
        assertThat(listMembers(0)).extracting(Member::getNodeName).containsExactly("new");
    }

    @Test
    void movedShardsFormFewRanges() {
        shardMap = createMap(3, 1, 1024);
        MembershipChange.Builder change = MembershipChange.newBuilder();
        change.getReplaceBuilder().setNodeName("a0").setNewNodeName("new").setNewAddress("new:1");
        applyChange(change);
        planOnce(Map.of(getMember("new").getMemberId(), 1L));

        IntStream.range(0, 12).forEach(_ -> planOnce(Map.of()));

        assertThat(joinCount).isStrictlyBetween(128, 1024);
        assertThat(IntStream.range(1, 1024)
                        .filter(index -> shardMap.getShards(index).getMemberIds(0)
                                != shardMap.getShards(index - 1).getMemberIds(0)))
                .hasSize(1);
    }

    @Test
    void refusesAnAddressChangeWithOneSite() {
        shardMap = createMap(1, 2, 64);
        MembershipChange.Builder change = MembershipChange.newBuilder()
                .setSetAddress(Member.newBuilder().setNodeName("a1").setAddress("new:1"));

        assertThatThrownBy(() -> applyChange(change)).hasMessageContaining("one site cannot change its address");
    }

    @Test
    void changeIsAcceptedWhileAShardMovesInAnotherSiteAndWaitsForThatMove() {
        shardMap = createMap(3, 2, 64);
        applyChange(MembershipChange.newBuilder().setDrain("b0"));
        planOnce(Map.of());
        planOnce(Map.of());
        assertThat(joinCount).isPositive();

        applyChange(MembershipChange.newBuilder().setDrain("a0"));

        for (int round = 0; round < 100; round++) {
            planOnce(Map.of());
            assertThat(shardMap.getShardsList()).allMatch(shard -> shard.getJoinsCount() <= 1);
        }
        assertThat(ShardMaps.isConverged(shardMap)).isTrue();
    }

    @Test
    void leavingMemberIsRemovedOnlyAfterTheMapThatReleasesItsLastShard() {
        int memberId = getMember("a0").getMemberId();
        applyChange(MembershipChange.newBuilder().setDecommission("a0"));
        for (int round = 0;
                round < 100
                        && shardMap.getShardsList().stream()
                                .anyMatch(shard -> ShardRecords.isStoredBy(shard, 0, memberId));
                round++) {
            planOnce(Map.of());
        }
        assertThat(listMembers(0)).extracting(Member::getNodeName).containsExactly("a0", "a1");

        planOnce(Map.of());

        assertThat(listMembers(0)).extracting(Member::getNodeName).containsExactly("a1");
    }

    @Test
    void moveReturnsToTheFormerVoterWhileItsTargetIsDown() {
        int formerId = getMember("a0").getMemberId();
        applyChange(MembershipChange.newBuilder().setDrain("a0"));
        planOnce(Map.of());
        downIds.add(getMember("a1").getMemberId());
        planOnce(Map.of());
        planOnce(Map.of());
        assertThat(ShardRecords.getVoterId(shardMap.getShards(0), 0)).isEqualTo(formerId);
    }

    @Test
    void deadNodeKeepsItsShardsIfItsSiteHasNoOtherLiveNode() {
        listMembers(0).forEach(member -> downIds.add(member.getMemberId()));
        deadIds.addAll(downIds);
        planOnce(Map.of());
        assertThat(shardMap.getVersion()).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"a0 b0, a0 b0", "a0, c0", "a0 b0 d0, ''"})
    void forcedStartGivesUpOneSideIfTheOtherIsARunningMajority(String downNames, String expectedNames) {
        List.of(downNames.split(" "))
                .forEach(name -> downIds.add(getMember(name).getMemberId()));
        skippedIds.put(
                getMember("c0").getMemberId(),
                List.of(getMember("a0").getMemberId(), getMember("b0").getMemberId()));

        planOnce(Map.of());

        assertThat(joinInvitedNames()).isEqualTo(expectedNames);
    }

    @ParameterizedTest
    @CsvSource({"d0, c0", "d0 e0, a0 b0"})
    void forcedMemberIsGivenUpOnlyIfTheUnforcedMembersAreAMajority(String otherForcedNames, String expectedNames) {
        List.of(otherForcedNames.split(" "))
                .forEach(name -> skippedIds.put(getMember(name).getMemberId(), List.of()));
        skippedIds.put(
                getMember("c0").getMemberId(),
                List.of(getMember("a0").getMemberId(), getMember("b0").getMemberId()));

        planOnce(Map.of());

        assertThat(joinInvitedNames()).isEqualTo(expectedNames);
    }

    @Test
    void forcedMemberIsNotGivenUpWhileItIsTheRecoveryMember() {
        int forcedId = getMember("c0").getMemberId();
        shardMap = shardMap.toBuilder().setRecoveryMemberId(forcedId).build();
        skippedIds.put(forcedId, List.of(getMember("a0").getMemberId()));

        planOnce(Map.of());
        assertThat(joinInvitedNames()).isEmpty();
        assertThat(shardMap.getRecoveryMemberId()).isZero();

        planOnce(Map.of());
        assertThat(joinInvitedNames()).isEqualTo("c0");
    }

    @Test
    void recoveryMemberStaysUntilNoAdmittedMemberJoinsTheSystemShard() {
        int executorId = getMember("c0").getMemberId();
        MapEditor editor = new MapEditor(shardMap);
        editor.setRecoveryMemberId(executorId);
        int voterId = ShardRecords.getSystemShard(shardMap).getMemberIds(0);
        Member lost = Objects.requireNonNull(ShardRecords.findMemberById(shardMap, voterId));
        editor.replaceLostMember(lost, lost.toBuilder().setAdmissionToken(1));
        shardMap = editor.buildMap();
        downIds.add(shardMap.getLastMemberId());

        planOnce(Map.of());
        assertThat(shardMap.getRecoveryMemberId()).isEqualTo(executorId);

        downIds.clear();
        planOnce(Map.of());
        assertThat(shardMap.getRecoveryMemberId()).isZero();
    }

    private String joinInvitedNames() {
        return shardMap.getMembersList().stream()
                .filter(member -> member.getState() == MemberState.INVITED)
                .map(Member::getNodeName)
                .collect(Collectors.joining(" "));
    }

    @Test
    void thirdEmptyVoterOfAShardIsNotAdmitted() {
        Map<Integer, Long> tokens = new HashMap<>();
        List.of("a0", "b0", "c0").forEach(name -> tokens.put(getMember(name).getMemberId(), 7L));
        planOnce(tokens);
        assertThat(shardMap.getVersion()).isOne();

        tokens.remove(getMember("c0").getMemberId());
        planOnce(tokens);

        assertThat(shardMap.getMembersList())
                .filteredOn(member -> member.getAdmissionToken() == 7)
                .extracting(Member::getNodeName)
                .containsExactly("a0", "b0");
        assertThat(shardMap.getShards(0).getJoinsList()).hasSize(2).allMatch(join -> join.getFormerMemberId() == 0);
    }

    @Test
    void provisionalMapOfARecoveryIsConfirmedWithoutItsJoiningMembers() {
        ShardMap.Builder recovering =
                createMap(3, 1, 1).toBuilder().setVersion(9).setProvisionalBaseVersion(1);
        Shard.Builder shard =
                recovering.getShardsBuilder(0).setIsRecovering(true).setJoiningSites(0b110);
        shard.addJoinsBuilder().setSite(1);
        shard.addJoinsBuilder().setSite(2);

        assertThat(MapPlanner.planMap(recovering.build(), Observations.NONE).getProvisionalBaseVersion())
                .isZero();
    }

    @Test
    void changesThatWouldLoseAMajorityOrASiteAreRefusedWithTheReason() {
        List<Integer> downMemberIds =
                List.of(getMember("b0").getMemberId(), getMember("c0").getMemberId());
        assertRefused(
                MembershipChange.newBuilder().setDrain("a0").addAllDownMemberIds(downMemberIds),
                "Without a0, shard 0 would have 2 running voters of 5, and it needs 3");
        assertRefused(MembershipChange.newBuilder().setDrain("z"), "no node named z");
        assertRefused(MembershipChange.newBuilder().setAdd(createNode("a0", 1)), "taken by node a0");
        assertRefused(MembershipChange.newBuilder().setAdd(createNode("z", 5)), "Site index 5");
        applyChange(MembershipChange.newBuilder().setDrain("a0"));
        assertRefused(MembershipChange.newBuilder().setDecommission("a1"), "Site a has no other active node");
        shardMap = createMap(1, 2, 4);
        assertRefused(MembershipChange.newBuilder().setDrain("a0"), "0 running voters of 1");
    }

    @Test
    void largestMapFitsInOneValueAfterTheLossOfFourSites() {
        shardMap = createMap(5, 200, ShardMaps.MAX_SHARD_COUNT);
        List<Integer> lostIds = IntStream.rangeClosed(201, 1000).boxed().toList();
        applyChange(MembershipChange.newBuilder()
                .setDeclareLost(LostMembers.newBuilder().addAllMemberIds(lostIds)));
        assertThat(shardMap.getRecoveryMemberId()).isEqualTo(1);
        assertThat(shardMap.getShardsList()).allMatch(Shard::getIsRecovering);
        assertThat(shardMap.getSerializedSize()).isLessThan(Limits.MAX_VALUE_BYTES);
    }

    private void assertRefused(MembershipChange.Builder change, String reason) {
        assertThatThrownBy(() -> applyChange(change))
                .isInstanceOf(KopraException.class)
                .hasMessageContaining(reason);
    }

    private void assertEvenLoad() {
        for (Member member : shardMap.getMembersList()) {
            double meanCount = (double) shardMap.getShardsCount()
                    / listMembers(member.getSite()).size();
            long shardCount = shardMap.getShardsList().stream()
                    .filter(shard -> shard.getMemberIds(member.getSite()) == member.getMemberId())
                    .count();
            assertThat(Math.abs(shardCount - meanCount)).isLessThanOrEqualTo(0.15 * meanCount);
        }
    }

    private int countMaxPeers() {
        Map<Integer, Set<Integer>> votersByMemberId = new HashMap<>();
        for (Shard shard : shardMap.getShardsList()) {
            shard.getMemberIdsList()
                    .forEach(id -> votersByMemberId
                            .computeIfAbsent(id, _ -> new HashSet<>())
                            .addAll(shard.getMemberIdsList()));
        }
        return votersByMemberId.values().stream().mapToInt(Set::size).max().orElseThrow() - 1;
    }

    private void addNode(String name, int site) {
        applyChange(MembershipChange.newBuilder().setAdd(createNode(name, site)));
    }

    private void applyChange(MembershipChange.Builder change) {
        shardMap = OperatorChanges.applyChange(shardMap, change.build(), 1, 7);
    }

    private void abandonSkippedMember(Member forced, Member skipped) {
        downIds.add(skipped.getMemberId());
        skippedIds.put(forced.getMemberId(), List.of(skipped.getMemberId()));
        planOnce(Map.of());
        assertThat(getMember(skipped.getNodeName()).getIsAbandoned()).isTrue();
        skippedIds.clear();
        downIds.clear();
    }

    private void settleMap() {
        for (int round = 0; round < 100 && !ShardMaps.isConverged(shardMap); round++) {
            planOnce(shardMap.getMembersList().stream()
                    .filter(member -> member.getState() == MemberState.INVITED)
                    .collect(Collectors.toMap(Member::getMemberId, _ -> 1L)));
        }
        assertThat(ShardMaps.isConverged(shardMap)).isTrue();
    }

    private void planOnce(Map<Integer, Long> admissionTokens) {
        Map<Integer, MemberReport> reports = new HashMap<>();
        for (Member member : shardMap.getMembersList()) {
            if (!downIds.contains(member.getMemberId()) && !admissionTokens.containsKey(member.getMemberId())) {
                reports.put(
                        member.getMemberId(),
                        createDiskReport(member)
                                .addAllProcedureNames(
                                        member.getNodeName().startsWith("bare") ? List.of() : List.of("transfer"))
                                .build());
            }
        }
        for (int index = 0; index < shardMap.getShardsCount(); index++) {
            Shard shard = shardMap.getShards(index);
            int shardIndex = index;
            shard.getJoinsList().stream()
                    .filter(join -> !join.getIsVacant())
                    .forEach(join -> reports.computeIfPresent(
                            shard.getMemberIds(join.getSite()),
                            (_, report) -> report.toBuilder()
                                    .putCopiedJoinEpochs(shardIndex, join.getEpoch())
                                    .putBackfilledJoinEpochs(shardIndex, stallsBackfills ? 0 : join.getEpoch())
                                    .build()));
            shard.getLearnerIdsList()
                    .forEach(memberId -> reports.computeIfPresent(
                            memberId,
                            (_, report) -> report.toBuilder()
                                    .addLearnedShards(shardIndex)
                                    .build()));
        }
        long previousVersion = shardMap.getVersion();
        Map<Integer, AdmissionRequest> requests = Maps.transformValues(
                admissionTokens,
                token -> AdmissionRequest.newBuilder()
                        .setToken(token)
                        .addAllSiblingAddresses(siblingAddresses)
                        .build());
        shardMap = MapPlanner.planMap(
                shardMap,
                new Observations(reports, downIds, deadIds, requests, Map.of(), skippedIds),
                ImmutableSetMultimap.of(),
                /* isSystemGroupReadable= */ true,
                member -> namesWithoutSpace.add(member.getNodeName()));
        joinCount += (int) shardMap.getShardsList().stream()
                .flatMap(shard -> shard.getJoinsList().stream())
                .filter(join -> join.getEpoch() > previousVersion)
                .count();
    }

    private MemberReport.Builder createDiskReport(Member member) {
        int shardCount = capacitiesInShards.isEmpty()
                ? 0
                : stallsBackfills ? countShardsWithRows(member) : countStoredShards(member);
        int capacity = capacitiesInShards.getOrDefault(member.getNodeName(), shardMap.getShardsCount());
        return MemberReport.newBuilder()
                .setIsReadyForRemoval(
                        member.getState() == MemberState.LEAVING && !erasingNodeNames.contains(member.getNodeName()))
                .setKeepsDataAfterRemoval(setAsideNodeNames.contains(member.getNodeName()))
                .setIsDiskFull(fullNodeNames.contains(member.getNodeName()))
                .setStoredBytes(shardCount * SHARD_BYTES)
                .setFreeBytes((capacity - shardCount) * SHARD_BYTES);
    }

    private int countStoredShards(Member member) {
        return (int) shardMap.getShardsList().stream()
                .filter(shard -> ShardRecords.isStoredBy(shard, member.getSite(), member.getMemberId()))
                .count();
    }

    private int countShardsWithRows(Member member) {
        return (int) shardMap.getShardsList().stream()
                .filter(shard -> ShardRecords.getSourceId(shard, member.getSite()) == member.getMemberId()
                        && ShardRecords.findBackfill(shard, member.getSite()) == null)
                .count();
    }

    private Member getMember(String name) {
        return Objects.requireNonNull(ShardRecords.findMemberByName(shardMap, name));
    }

    private List<Member> listMembers(int site) {
        return shardMap.getMembersList().stream()
                .filter(member -> member.getSite() == site)
                .toList();
    }

    private static ShardMap createMap(int siteCount, int nodesPerSite, int shardCount) {
        List<Site> sites = new ArrayList<>();
        List<Member> nodes = new ArrayList<>();
        for (int site = 0; site < siteCount; site++) {
            String siteName = Character.toString('a' + site);
            sites.add(Site.newBuilder().setName(siteName).build());
            for (int index = 0; index < nodesPerSite; index++) {
                nodes.add(createNode(siteName + index, site));
            }
        }
        return ShardMaps.createShardMap("test", sites, nodes, shardCount);
    }

    private static Member createNode(String name, int site) {
        return Member.newBuilder()
                .setNodeName(name)
                .setSite(site)
                .setAddress(name + ":1")
                .build();
    }
}
