package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.D;
import static io.kopra.testkit.simulation.ScriptedCluster.E;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.Shards;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.ReplicaLimit;
import io.kopra.core.model.Placements;
import io.kopra.core.proto.NodeMessage;
import io.kopra.testkit.simulation.cluster.Machine;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Schedules in which another site than the nearest one must serve a home's groups. Group {@code gN} has its home at site N. */
class SuccessorScenarioTest {
    private static final long MILLISECOND_NANOS = Duration.ofMillis(1).toNanos();

    private final ScriptedCluster script = ScriptedCluster.startWithDefaultRoundTrips(List.of(1, 1, 1, 1, 1), 4);
    private final List<String> groupIds = ScriptedCluster.listGroupIds(5);

    @BeforeEach
    void createGroups() {
        IntStream.rangeClosed(A, E).forEach(site -> commitWrite(site, site));
        script.runFor(6 * LEASE_NANOS);
    }

    @ParameterizedTest
    @CsvSource({"ab, cc", "ac, bb", "ad, be", "ae, bd", "bc, aa", "bd, ae", "be, ad", "cd, be", "ce, bd", "de, cc"})
    void groupsOfTwoFailedSitesNeedNoQueryAndNoPrepare(String failedNames, String successorNames) {
        Integer[] failedSites = failedNames.chars().mapToObj(name -> name - 'a').toArray(Integer[]::new);
        Runnable heal = script.isolateSites(failedSites);
        script.runFor(LEASE_NANOS * 3 / 2);
        for (int index = 0; index < failedSites.length; index++) {
            assertServedLocally(successorNames.charAt(index) - 'a', failedSites[index]);
        }

        heal.run();
        script.runFor(2 * LEASE_NANOS);
        Arrays.stream(failedSites).forEach(site -> assertServedLocally(site, site));
        script.auditCluster();
    }

    @Test
    void secondSuccessorServesUntilTheFirstReturns() {
        Runnable healHome = script.isolateSites(D);
        script.runFor(2 * LEASE_NANOS);
        assertServedLocally(E, D);
        Runnable healSuccessor = script.isolateSites(E);
        script.runFor(LEASE_NANOS * 3 / 2);
        assertServedLocally(C, D);

        healSuccessor.run();
        script.runFor(2 * LEASE_NANOS);
        // No peer's clock has timed the client's last request, which arrived just before the isolation.
        script.readCount("unknown", E);
        script.runFor(LEASE_NANOS);

        assertServedLocally(E, D);
        assertThat(script.listServingSites(script.getMachine(A), D)).containsOnly(E);
        healHome.run();
        script.auditCluster();
    }

    /** Only the witness that voted can tell C of the commit. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void secondSuccessorFindsACommitThatItMissed(boolean isConnected) {
        Runnable allowAccepts =
                isConnected ? script.dropMessages(sent -> sent.receiverSite() == C) : script.isolateSites(C);
        Runnable allowRepair = script.dropMessages(sent -> sent.message().hasAppliedQuery());
        Runnable allowStream =
                script.addRule(transmission -> transmission.dropNodeMessages(NodeMessage.KindCase.CATCH_UP));
        commitWrite(D, D);
        script.runFor(LEASE_NANOS);
        Runnable heal = script.isolateSites(D, E);
        allowAccepts.run();
        script.runFor(3 * LEASE_NANOS);

        assertThat(script.readCount(groupIds.get(D), C)).isEqualTo(2);
        commitWrite(C, D);
        List.of(allowRepair, allowStream, heal).forEach(Runnable::run);
        script.auditCluster();
    }

    /** Both successors go on substituting for some time after the hand-back. */
    @ParameterizedTest
    @ValueSource(ints = {C, E})
    void homeWaitsForEachSubstitute(int site) {
        script.readCount("unknown", site);
        Runnable heal = script.isolateSites(D);
        script.runFor(2 * LEASE_NANOS);
        heal.run();
        script.runUntil(() -> script.getCounter(D, "started_terms") > 0);
        Runnable allowAccepts = script.dropMessages(sent -> sent.receiverSite() == site);
        Runnable allowLeases = script.addRule(transmission -> {
            if (transmission.getSender().getSite() == site) {
                transmission.dropNodeMessages(NodeMessage.KindCase.LEASE_REQUEST);
            }
        });

        var write = script.execute(D, script.createWrite(groupIds.get(D)));
        for (int step = 0; step < 300; step++) {
            script.submit(site, script.createRead(groupIds.get(D)));
            script.runFor(10 * MILLISECOND_NANOS);
        }

        script.awaitSuccesses(List.of(write));
        assertThat(script.getCounter(site, "local_reads")).isPositive();
        List.of(allowAccepts, allowLeases).forEach(Runnable::run);
        script.auditCluster();
    }

    /** C holds the term and substitutes for D, but the group has dropped it, so no voter has listed the commit to it. */
    @Test
    void termHolderThatThePlacementDoesNotNameNeedsAnElection() {
        Runnable healSuccessor = script.isolateSites(C);
        script.runFor(LEASE_NANOS);
        IntStream.range(0, 5).forEach(_ -> commitWrite(D, D));
        healSuccessor.run();
        script.runFor(3 * LEASE_NANOS);
        Runnable allowMessages = script.dropMessages(sent -> sent.receiverSite() == C);
        Runnable allowRepair = script.dropMessages(sent -> sent.message().hasAppliedQuery());
        // D suspects C, and so does not make it a successor again.
        Runnable allowReplies = script.addRule(transmission -> {
            if (transmission.getFrame().getSenderMemberId() == C + 1
                    && transmission.getFrame().getReceiverMemberId() == D + 1) {
                transmission.dropNodeMessages(NodeMessage.KindCase.HEARTBEAT_REPLY);
            }
        });
        script.runFor(LEASE_NANOS);
        commitWrite(D, D);
        Runnable heal = script.isolateSites(D, E);
        script.runFor(2 * LEASE_NANOS);
        allowMessages.run();

        assertThat(script.readCount(groupIds.get(D), C)).isEqualTo(7);
        commitWrite(C, D);
        assertThat(script.getCounter(C, "elections")).isGreaterThan(1);
        List.of(allowRepair, allowReplies, heal).forEach(Runnable::run);
        script.auditCluster();
    }

    @Test
    void successorThatHasNeverHeardFromTheHomeTakesOver() {
        Runnable healHome = script.isolateSites(C);
        script.getMachine(B).killProcess().run();
        script.runFor(8 * LEASE_NANOS);
        Runnable healSuccessor = script.isolateSites(A);
        script.runFor(2 * LEASE_NANOS);

        assertThat(script.listServingSites(script.getMachine(D), C)).containsOnly(B);
        List.of(healHome, healSuccessor).forEach(Runnable::run);
        script.auditCluster();
    }

    @Test
    void successorsThatDisagreeOnTheNearestSiteStopTakingTerms() {
        script.addRule(transmission -> {
            var frame = transmission.getFrame().toBuilder();
            frame.getNodeMessagesBuilderList().stream()
                    .filter(message ->
                            message.hasHeartbeat() && transmission.getSender().getSite() == C)
                    .forEach(message -> message.getHeartbeatBuilder()
                            .setDistanceMicros(transmission.getReceiver().getSite(), 1));
            transmission.replaceFrame(frame.build());
        });
        script.runFor(LEASE_NANOS);
        script.isolateSites(C);
        script.runFor(2 * LEASE_NANOS);
        long termCount = sumCounter("started_terms");

        script.runFor(2 * LEASE_NANOS);

        assertThat(sumCounter("started_terms")).isEqualTo(termCount);
        assertServedLocally(B, C);
    }

    @Test
    void entriesGoToOneWitnessWhileAFullSiteIsDownAndLacksFew() {
        commitWrite(A, A);
        Runnable heal = script.isolateSites(C);
        script.runFor(2 * LEASE_NANOS);

        assertThat(listAcceptReceivers(A)).containsExactlyInAnyOrder(B, D);
        assertThat(listAcceptReceivers(E)).as("without the successor of C").containsExactlyInAnyOrder(A, D);
        assertThat(script.getCounter(A, "fetches")).isZero();
        IntStream.range(0, Placements.MAX_LISTED_ENTRIES).forEach(_ -> commitWrite(A, A));
        script.runFor(LEASE_NANOS);
        assertThat(listAcceptReceivers(A)).containsExactlyInAnyOrder(B, D, E);

        heal.run();
        script.auditCluster();
    }

    @Test
    void returningSiteStreamsFromAPeerThatNoLeaderHasSkipped() {
        List<String> newGroupIds = ScriptedCluster.listGroupIds(45).subList(5, 45);
        script.commitWrites(A, newGroupIds.subList(0, 20), 1);
        script.commitWrites(E, newGroupIds.subList(20, 40), 1);
        script.runFor(2 * LEASE_NANOS);
        Runnable heal = script.isolateSites(C);
        script.runFor(2 * LEASE_NANOS);
        script.commitWrites(A, newGroupIds, 1);
        script.runFor(5 * LEASE_NANOS);

        heal.run();
        script.auditCluster();

        assertThat(script.getCounter(C, "streamed_groups")).isEqualTo(newGroupIds.size());
    }

    @Test
    void lateVotesInAnOutageCauseNoFetches() {
        script.isolateSites(C);
        script.runFor(2 * LEASE_NANOS);
        commitWrite(A, A);
        script.runFor(LEASE_NANOS);
        script.addRule(transmission ->
                transmission.delayFrame(transmission.getSender().getSite() == D ? 200 * MILLISECOND_NANOS : 0));

        assertThat(listAcceptReceivers(A)).containsExactlyInAnyOrder(B, D);
        assertThat(sumCounter("fetches")).isZero();
    }

    @Test
    void skippedWitnessVotesSoonAfterTheChosenOneFails() {
        Runnable healFullSite = script.isolateSites(C);
        script.runFor(2 * LEASE_NANOS);
        commitWrite(A, A);
        script.runFor(LEASE_NANOS);
        Runnable healWitness = script.isolateSites(D);

        assertThat(commitWrite(A, A)).isLessThan(1_000 * MILLISECOND_NANOS);
        List.of(healFullSite, healWitness).forEach(Runnable::run);
        script.auditCluster();
    }

    @Test
    void replicaLimitMovesTheThirdCopyAndTheSecondSuccessorOfNewGroups() {
        assertThat(script.changeMembership(
                        A,
                        MembershipChange.newBuilder()
                                .setLimitReplicas(
                                        ReplicaLimit.newBuilder().setSite(C).setShardPercent(50))))
                .isNull();
        script.runFor(2 * LEASE_NANOS);
        List<String> newGroupIds = ScriptedCluster.listGroupIds(25).subList(5, 25);
        script.commitWrites(D, newGroupIds, 1);
        script.runFor(LEASE_NANOS);
        assertThat(newGroupIds)
                .allSatisfy(groupId -> assertThat(
                                script.describeReplica(groupId, D).getFullSitesList())
                        .containsExactly(Shards.computeShard(groupId, 4) < 2 ? "c" : "b", "d", "e"));
        assertThat(script.commitWrites(D, newGroupIds, 1))
                .as("with the vote of C")
                .isLessThan(60 * MILLISECOND_NANOS);
        script.runFor(LEASE_NANOS);

        Runnable heal = script.isolateSites(D, E);
        script.runFor(2 * LEASE_NANOS);
        long electionCount = sumCounter("elections");
        script.commitWrites(C, newGroupIds, 1);

        assertThat(script.listServingSites(script.getMachine(A), D)).containsExactly(C, C, B, B);
        assertThat(sumCounter("elections")).isEqualTo(electionCount);
        heal.run();
        script.auditCluster();
    }

    @Test
    void slowLinkIsBypassedUntilItIsFastAgain() {
        script.cluster.getNetwork().setRoundTrip(B, C, 600 * MILLISECOND_NANOS);
        script.runFor(4 * LEASE_NANOS);
        assertThat(commitWrite(B, C)).isLessThan(200 * MILLISECOND_NANOS);

        script.cluster.getNetwork().setRoundTrip(B, C, 35 * MILLISECOND_NANOS);
        script.runFor(12 * LEASE_NANOS);
        long relayedCount = sumCounter("relayed_frames");
        assertThat(commitWrite(B, C)).isLessThan(100 * MILLISECOND_NANOS);
        assertThat(sumCounter("relayed_frames")).isEqualTo(relayedCount);
    }

    @Test
    void onlyTheNodeWhoseLinksAreSlowerThanThoseOfItsSiteSheds() {
        ScriptedCluster large = ScriptedCluster.startWithDefaultRoundTrips(List.of(1, 1, 2, 1, 1), 4);
        large.runFor(30 * LEASE_NANOS);
        Machine slow = large.cluster.getMachines(List.of(C)).getFirst();
        large.addRule(transmission -> {
            if (transmission.getSender().equals(slow)) {
                transmission.delayFrame(100 * MILLISECOND_NANOS);
            }
        });

        large.runFor(8 * LEASE_NANOS);

        assertThat(large.cluster.getMachines())
                .filteredOn(machine -> machine.getStatus().getShedShardCount() > 0)
                .containsExactly(slow);
    }

    /** Returns the latency. */
    private long commitWrite(int site, int homeSite) {
        return script.commitWrites(site, List.of(groupIds.get(homeSite)), 1);
    }

    private List<Integer> listAcceptReceivers(int homeSite) {
        script.sentMessages.clear();
        commitWrite(homeSite, homeSite);
        return script.sentMessages.stream()
                .filter(sent -> sent.isAccept() && sent.senderSite() == homeSite)
                .map(ScriptedCluster.SentMessage::receiverSite)
                .distinct()
                .toList();
    }

    private long sumCounter(String name) {
        return IntStream.rangeClosed(A, E)
                .mapToLong(site -> script.getCounter(site, name))
                .sum();
    }

    private void assertServedLocally(int site, int homeSite) {
        String groupId = groupIds.get(homeSite);
        script.sentMessages.clear();
        long startNanos = script.getNowNanos();
        script.readCount(groupId, site);
        assertThat(script.getNowNanos() - startNanos).isLessThan(10 * MILLISECOND_NANOS);
        assertThat(commitWrite(site, homeSite)).isLessThan(110 * MILLISECOND_NANOS);
        assertThat(script.describeReplica(groupId, site).getIsLeader()).isTrue();
        assertThat(script.sentMessages)
                .map(ScriptedCluster.SentMessage::message)
                .filteredOn(message -> message.getGroupId().equals(groupId))
                .noneMatch(message -> message.hasPrepare() || message.hasPositionQuery());
    }
}
