package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.D;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.Divergence;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.PeerStatus;
import io.kopra.api.proto.ReplicaStatus;
import io.kopra.api.proto.SetPlacement;
import io.kopra.core.model.NodeSettings.Timing;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.GroupMessage;
import io.kopra.core.proto.NodeMessage;
import io.kopra.testkit.simulation.cluster.MachineData;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The scrubber ends a fork whose sides have any full sites, and discards no rows of a group that has not forked. */
class PlacementForkScenarioTest {
    /** With the default scrub interval, only the pass after C's rebuild visits the group. */
    @ParameterizedTest
    @CsvSource({
        "3, ac, bc, 1, 1",
        "3, ac, bc, 1, 3",
        "3, ac, bc, 3, 1",
        "3, ab, bc, 1, 1",
        "3, abc, abc, 1, 1",
        "3, abc, bc, 1, 1",
        "3, ac, bca, 1, 1",
        "5, acd, bce, 1, 1",
        "5, acd, bce, 1, 3",
        "5, acd, bce, 3, 1",
        "5, abc, bca, 1, 1",
        "5, abe, bad, 1, 1",
        "5, ace, bcd, 1, 1",
        "5, abcde, bacde, 1, 1"
    })
    void forkEndsInOneHistory(int siteCount, String firstSites, String secondSites, int firstCount, int secondCount) {
        ScriptedCluster script = startCluster(Timing.DEFAULT, siteCount);
        Runnable heal = forkGroup(script, firstSites, secondSites, firstCount, secondCount);

        heal.run();
        script.runFor(5 * LEASE_NANOS);
        script.awaitSettledMembers();
        script.runFor(30 * LEASE_NANOS);

        assertOneHistory(script);
        if (firstCount == secondCount) {
            assertThat(listDivergences(script)).isNotEmpty();
        }
        assertThat(listDivergences(script)).allMatch(divergence -> divergence.getRepairedSitesCount() > 0);
        long actionCount = script.readCount(GROUP_ID, A);
        for (int site = 0; site < siteCount; site++) {
            assertThat(script.readCount(GROUP_ID, site)).isEqualTo(actionCount + site);
            script.commitWrite(site);
        }
        script.runFor(3 * LEASE_NANOS);
        assertOneHistory(script);
    }

    /** An entry of the rejected side demotes the kept sites, so a rejection that arrives after it must discard nothing. */
    @ParameterizedTest
    @CsvSource({"3, ac, bc, 0", "3, ac, bc, 1", "5, acd, bce, 0", "5, acd, bce, 1", "5, abe, bad, 1"})
    void writeDuringTheRepairLeavesOneHistory(int siteCount, String firstSites, String secondSites, int writingSite) {
        ScriptedCluster script = startCluster(Timing.DEFAULT, siteCount);
        forkGroup(script, firstSites, secondSites, 1, 1).run();
        script.addRule(transmission -> {
            if (transmission.containsGroupMessage(GroupMessage.KindCase.SCRUB)
                    || transmission.containsGroupMessage(GroupMessage.KindCase.FORK)) {
                transmission.delayFrame(LEASE_NANOS / 2);
            }
        });
        script.runUntil(() -> script.sentMessages.stream()
                .anyMatch(sent ->
                        sent.body().groupId().equals(GROUP_ID) && sent.message().hasFork()));

        script.commitWrite(writingSite);
        script.runFor(40 * LEASE_NANOS);

        assertOneHistory(script);
        assertThat(script.readCount(GROUP_ID, A)).isPositive();
    }

    /** With five sites, the asker's rejection of its own rows, which takes no link, cannot end the fork. */
    @Test
    void findingIsUnrepairedWhileRejectionsAreLost() {
        ScriptedCluster script = startCluster(Timing.DEFAULT, 5);
        Runnable heal = forkGroup(script, "acd", "bce", 1, 1);
        Runnable deliverRejections = script.dropMessages(PlacementForkScenarioTest::isRejection);

        heal.run();
        script.runFor(5 * LEASE_NANOS);
        script.awaitSettledMembers();
        script.runFor(10 * LEASE_NANOS);
        assertThat(listDivergences(script)).anyMatch(divergence -> divergence.getRepairedSitesCount() == 0);

        deliverRejections.run();
        script.runFor(60 * LEASE_NANOS);
        assertOneHistory(script);
        assertThat(listDivergences(script)).allMatch(divergence -> divergence.getRepairedSitesCount() > 0);
    }

    /** The asker may reject its own rows, which takes no link, so a fork of three sites can end without a delivered rejection. */
    @Test
    void forkOfThreeSitesEndsOrStaysAProblemWhileRejectionsAreLost() {
        ScriptedCluster script = startCluster(Timing.DEFAULT, 3);
        Runnable heal = forkGroup(script, "ac", "bc", 1, 1);
        Runnable deliverRejections = script.dropMessages(PlacementForkScenarioTest::isRejection);

        heal.run();
        script.runFor(5 * LEASE_NANOS);
        script.awaitSettledMembers();
        script.runFor(10 * LEASE_NANOS);
        assertThat(listDivergences(script)).isNotEmpty();
        if (listDivergences(script).stream().allMatch(divergence -> divergence.getRepairedSitesCount() > 0)) {
            assertOneHistory(script);
        }

        deliverRejections.run();
        script.runFor(60 * LEASE_NANOS);
        assertOneHistory(script);
        assertThat(listDivergences(script)).allMatch(divergence -> divergence.getRepairedSitesCount() > 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void formerAskerClearsItsFindingOnceTheReplicasAreEqual(boolean isGroupBusy) {
        ScriptedCluster script = startCluster(Timing.DEFAULT, 5);
        Runnable heal = forkGroup(script, "acd", "bce", 1, 1);
        Runnable deliverRejections = script.dropMessages(PlacementForkScenarioTest::isRejection);
        heal.run();
        script.runFor(5 * LEASE_NANOS);
        script.awaitSettledMembers();
        script.runFor(10 * LEASE_NANOS);
        deliverRejections.run();
        script.runUntil(() -> isRejection(script.sentMessages.getLast()));
        Runnable deliverQueries =
                script.dropMessages(sent -> sent.message().getScrub().hasQuery());
        script.runFor(5 * LEASE_NANOS);
        assertOneHistory(script);
        assertThat(getStatus(script, A).getDivergencesList())
                .anyMatch(divergence -> divergence.getRepairedSitesCount() == 0);
        // A leader skips the witnesses only if its full sites are its nearest ones.
        String fullSites = IntStream.range(B, 5)
                .mapToObj(site -> listNearestMajority(script, site))
                .filter(sites -> !sites.contains("a"))
                .findFirst()
                .orElseThrow();
        int homeSite = fullSites.charAt(0) - 'a';
        commitPlacement(script, homeSite, fullSites);
        // If a site has missed that entry, the leader's last notice about it would tell A of the next writes.
        script.runFor(20 * LEASE_NANOS);
        script.commitWrite(homeSite);
        script.commitWrite(homeSite);
        script.runFor(5 * LEASE_NANOS);
        assertThat(script.describeReplica(GROUP_ID, A).getLastPosition())
                .isLessThan(script.describeReplica(GROUP_ID, homeSite).getCommitPosition());

        deliverQueries.run();
        for (int index = 0; index < 200; index++) {
            if (isGroupBusy) {
                script.commitWrite(homeSite);
            }
            script.runFor(LEASE_NANOS);
        }

        assertOneHistory(script);
        assertThat(listDivergences(script)).allMatch(divergence -> divergence.getRepairedSitesCount() > 0);
    }

    @Test
    void drainedNodeClearsItsFindingOnceTheReplicasAreEqual() {
        ScriptedCluster script = startCluster(
                ScriptedCluster.createTiming(Timing.DEFAULT.replacementDelay(), Duration.ofNanos(5 * LEASE_NANOS)), 5);
        Runnable heal = forkGroup(script, "acd", "bce", 1, 1);
        Runnable deliverRejections = script.dropMessages(PlacementForkScenarioTest::isRejection);
        heal.run();
        script.runFor(5 * LEASE_NANOS);
        script.awaitSettledMembers();
        script.runFor(10 * LEASE_NANOS);
        assertThat(getStatus(script, A).getDivergencesList())
                .anyMatch(divergence -> divergence.getRepairedSitesCount() == 0);
        Member node = script.cluster.addMachine(A).createMember();
        assertThat(script.changeMembership(B, MembershipChange.newBuilder().setAdd(node)))
                .isNull();
        script.awaitSettledMembers();
        String drainedName = getStatus(script, A).getNodeName();
        assertThat(script.changeMembership(B, MembershipChange.newBuilder().setDrain(drainedName)))
                .isNull();
        script.awaitSettledMembers();

        deliverRejections.run();
        script.runFor(100 * LEASE_NANOS);

        assertThat(IntStream.rangeClosed(B, 5))
                .flatMap(index -> getStatus(script, index).getDivergencesList())
                .allMatch(divergence -> divergence.getRepairedSitesCount() > 0);
        assertThat(getStatus(script, A).getDivergencesList())
                .as("the findings of the drained node")
                .allMatch(divergence -> divergence.getRepairedSitesCount() > 0);
    }

    /** With the default scrub interval, only the new member's rechecks can clear the finding. */
    @Test
    void findingMovesWithItsShardDespiteLostMessagesAndRestarts() {
        ScriptedCluster script = startCluster(Timing.DEFAULT, 5);
        Runnable heal = forkGroup(script, "acd", "bce", 1, 1);
        Runnable deliverRejections = script.dropMessages(PlacementForkScenarioTest::isRejection);
        heal.run();
        script.runFor(5 * LEASE_NANOS);
        script.awaitSettledMembers();
        script.runFor(10 * LEASE_NANOS);
        Runnable deliverQueries =
                script.dropMessages(sent -> sent.message().getScrub().hasQuery());
        Runnable deliverTransfers =
                script.addRule(transmission -> transmission.dropNodeMessages(NodeMessage.KindCase.FINDING_TRANSFER));
        int newMachineIndex = script.cluster.getMachines().size();
        Member node = script.cluster.addMachine(A).createMember();
        assertThat(script.changeMembership(B, MembershipChange.newBuilder().setAdd(node)))
                .isNull();
        script.awaitSettledMembers();
        String drainedName = getStatus(script, A).getNodeName();
        assertThat(script.changeMembership(B, MembershipChange.newBuilder().setDrain(drainedName)))
                .isNull();
        script.awaitSettledMembers();
        script.getMachine(A).killProcess().run();
        script.runFor(5 * LEASE_NANOS);
        assertThat(hasUnrepairedFinding(script, A)).isTrue();

        deliverTransfers.run();
        script.runUntil(() -> !hasUnrepairedFinding(script, A));
        script.getMachine(newMachineIndex).cutPower().run();
        script.runFor(5 * LEASE_NANOS);
        assertThat(hasUnrepairedFinding(script, newMachineIndex)).isTrue();

        deliverRejections.run();
        deliverQueries.run();
        script.runFor(200 * LEASE_NANOS);
        assertThat(listDivergences(script)).allMatch(divergence -> divergence.getRepairedSitesCount() > 0);
    }

    @Test
    void refusalOfAnOutdatedQueryLeavesTheWaitingQueryToBeAnswered() {
        ScriptedCluster script = startCluster(
                ScriptedCluster.createTiming(Timing.DEFAULT.replacementDelay(), Duration.ofNanos(LEASE_NANOS)), 3);
        commitPlacement(script, A, "abc");
        List<Frame> queryFrames = new ArrayList<>();
        script.addRule(transmission -> {
            if (transmission.getReceiver().getSite() == C
                    && transmission.containsGroupMessage(GroupMessage.KindCase.SCRUB)) {
                queryFrames.add(transmission.getFrame());
            }
        });
        script.runUntil(() -> !queryFrames.isEmpty());
        script.commitWrite(A);
        script.runFor(LEASE_NANOS);
        Runnable endLag = script.dropMessages(
                sent -> sent.receiverSite() == C && !sent.message().hasScrub());
        script.commitWrite(A);
        script.runFor(LEASE_NANOS / 4);
        int frameCount = queryFrames.size();
        script.runUntil(() -> queryFrames.size() > frameCount);
        long position = script.sentMessages.stream()
                .mapToLong(sent -> sent.message().getScrub().getPosition())
                .max()
                .orElseThrow();
        script.runFor(LEASE_NANOS / 4);
        script.sentMessages.clear();

        script.getMachine(C).deliverFrame(queryFrames.getFirst());
        script.runFor(LEASE_NANOS / 4);
        endLag.run();
        script.runFor(3 * LEASE_NANOS);

        assertThat(script.sentMessages)
                .filteredOn(sent -> sent.senderSite() == C)
                .map(sent -> sent.message().getScrub())
                .anyMatch(answer -> answer.hasRefusal() && answer.getPosition() < position)
                .as("the answers to the waiting query")
                .anyMatch(answer -> answer.getPosition() == position);
    }

    /** C lags behind two changes of the placement, and the new full sites cannot copy the rows meanwhile. */
    @ParameterizedTest
    @CsvSource({"3, ac, ab, bc", "3, abc, ab, ba", "5, acd, abe, bde"})
    void healthyGroupKeepsItsRowsWhileItsPlacementChangesAndAReplicaLags(
            int siteCount, String firstSites, String secondSites, String thirdSites) {
        Duration scrubInterval = Duration.ofNanos(LEASE_NANOS);
        ScriptedCluster script =
                startCluster(ScriptedCluster.createTiming(Timing.DEFAULT.replacementDelay(), scrubInterval), siteCount);
        commitPlacement(script, A, firstSites);
        script.commitWrite(A);
        script.runFor(3 * LEASE_NANOS);
        Runnable endLag = script.dropMessages(
                sent -> sent.receiverSite() == C && !sent.message().hasScrub());
        Runnable deliverChunks = script.dropCopyMessages(sent -> sent.isRowChunk());

        script.commitWrite(A);
        script.runFor(8 * LEASE_NANOS);
        commitPlacement(script, A, secondSites);
        script.runFor(8 * LEASE_NANOS);
        deliverChunks.run();
        script.runFor(8 * LEASE_NANOS);
        commitPlacement(script, A, thirdSites);
        script.runFor(8 * LEASE_NANOS);
        endLag.run();
        script.runFor(8 * LEASE_NANOS);

        assertThat(script.getCounter(A, "scrubbed_groups")).isPositive();
        assertThat(script.sentMessages).noneMatch(PlacementForkScenarioTest::isRejection);
        assertThat(listDivergences(script)).isEmpty();
        script.auditCluster();
    }

    /** Returns the letters of {@code site} and of its two nearest sites. */
    private static String listNearestMajority(ScriptedCluster script, int site) {
        NodeStatus status = getStatus(script, site);
        return status.getPeersList().stream()
                .sorted(Comparator.comparingLong(PeerStatus::getRoundTripMicros))
                .limit(2)
                .map(PeerStatus::getSiteName)
                .collect(Collectors.joining("", status.getSiteName(), ""));
    }

    private static boolean isRejection(ScriptedCluster.SentMessage sent) {
        return sent.message().getScrub().hasRejection()
                || sent.message().getFork().hasRejection();
    }

    private static boolean hasUnrepairedFinding(ScriptedCluster script, int machineIndex) {
        return getStatus(script, machineIndex).getDivergencesList().stream()
                .anyMatch(divergence -> divergence.getRepairedSitesCount() == 0);
    }

    private static NodeStatus getStatus(ScriptedCluster script, int site) {
        return Objects.requireNonNull(script.getMachine(site).getStatus());
    }

    private static ScriptedCluster startCluster(Timing timing, int siteCount) {
        ScriptedCluster script = new ScriptedCluster(timing, Collections.nCopies(siteCount, 1));
        script.cluster.startNodes();
        script.runFor(LEASE_NANOS);
        return script;
    }

    /** A (with D) and B (with E) each create the group with C's vote. A's side is cut off until the returned action runs. */
    private static Runnable forkGroup(
            ScriptedCluster script, String firstSites, String secondSites, int firstCount, int secondCount) {
        boolean hasFiveSites = script.cluster.getMachines().size() == 5;
        List<Runnable> restarts = (hasFiveSites ? List.of(B, ScriptedCluster.E) : List.of(B))
                .stream().map(site -> script.getMachine(site).killProcess()).toList();
        script.runFor(LEASE_NANOS);
        MachineData data = script.getMachine(C).getData();
        MachineData.Snapshot snapshot = data.createSnapshot();
        commitHistory(script, A, firstSites, firstCount);
        Runnable heal = hasFiveSites ? script.isolateSites(A, D) : script.isolateSites(A);
        data.restoreSnapshot(snapshot).run();
        restarts.forEach(Runnable::run);
        script.runFor(2 * LEASE_NANOS);
        commitHistory(script, B, secondSites, secondCount);
        return heal;
    }

    private static void commitHistory(ScriptedCluster script, int site, String fullSites, int writeCount) {
        for (int index = 0; index < writeCount; index++) {
            script.commitWrite(site);
        }
        commitPlacement(script, site, fullSites);
        script.runFor(LEASE_NANOS);
    }

    /** {@code fullSites} has one letter for each site, starting with the home. */
    private static void commitPlacement(ScriptedCluster script, int site, String fullSites) {
        SetPlacement.Builder placement = SetPlacement.newBuilder()
                .setHomeSite(fullSites.substring(0, 1))
                .addAllFullSites(fullSites.chars().mapToObj(Character::toString).toList());
        script.awaitSuccesses(List.of(script.execute(
                site,
                script.createRequest(GROUP_ID)
                        .setCommit(script.testbed
                                .client()
                                .createCommit(script.testbed.registry().allocateId())
                                .setSetPlacement(placement))
                        .build())));
    }

    private static void assertOneHistory(ScriptedCluster script) {
        List<ReplicaStatus> replicas = IntStream.range(
                        0, script.cluster.getMachines().size())
                .mapToObj(site -> script.describeReplica(GROUP_ID, site))
                .toList();
        List<ReplicaStatus> rowReplicas =
                replicas.stream().filter(ReplicaStatus::getHasRows).toList();
        assertThat(rowReplicas).isNotEmpty();
        ReplicaStatus first = rowReplicas.getFirst();
        assertThat(rowReplicas)
                .allSatisfy(replica -> assertThat(replica)
                        .extracting(
                                ReplicaStatus::getCommitPosition,
                                ReplicaStatus::getChecksum,
                                ReplicaStatus::getFullSitesList)
                        .containsExactly(first.getCommitPosition(), first.getChecksum(), first.getFullSitesList()));
        assertThat(first.getFullSitesList())
                .as("the full sites of %s", replicas)
                .allMatch(name -> replicas.get(name.charAt(0) - 'a').getHasRows());
    }

    private static List<Divergence> listDivergences(ScriptedCluster script) {
        return script.cluster.getMachines().stream()
                .flatMap(machine -> Objects.requireNonNull(machine.getStatus()).getDivergencesList().stream())
                .toList();
    }
}
