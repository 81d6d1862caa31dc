package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.D;
import static io.kopra.testkit.simulation.ScriptedCluster.E;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.LostMembers;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.ReplicaStatus;
import io.kopra.api.proto.SetPlacement;
import io.kopra.core.proto.Frame;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.cluster.MembershipHistory;
import io.kopra.testkit.simulation.cluster.SeededRandom;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Seeded schedules in which a majority of the disks is lost, and the recovery meets writes and further faults. All sites
 * must agree on what is left.
 */
class RecoveryScenarioTest {
    private static final List<Integer> SITES = List.of(A, B, C, D, E);
    private static final List<String> GROUP_IDS = ScriptedCluster.listGroupIds(20);

    private final ScriptedCluster script = ScriptedCluster.startWithGroup();

    /** In seeds 315 and 350, replicas differ unless joining members decide one at a time, on all listings. */
    static LongStream listSeeds() {
        return LongStream.concat(
                LongStream.of(315, 350), LongStream.rangeClosed(1, Long.getLong("recoverySeedCount", 12)));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void sitesAgreeAfterARecovery(long seed) {
        SeededRandom random = new SeededRandom(seed);
        GROUP_IDS.forEach(groupId -> script.commitWrites(random.drawElement(SITES), List.of(groupId), 1));

        // One site lags, and the disks are lost one after another, so some joining members have partial copies.
        Runnable heal = script.isolateSites(random.drawElement(SITES));
        runWrites(random, random.drawLogUniform(1, 3 * LEASE_NANOS));
        for (int site : random.drawElements(SITES, 3)) {
            if (random.nextBoolean()) {
                heal.run();
            }
            script.getMachine(site).getData().wipeDisks().run();
            runWrites(random, random.nextBoolean() ? 1 : random.nextLong(2 * LEASE_NANOS));
        }
        heal.run();
        script.runFor(10 * LEASE_NANOS);
        declareLostMembers();

        for (int faultCount = 0; faultCount < 6; faultCount++) {
            int site = random.drawElement(SITES);
            Runnable endFault = random.nextBoolean()
                    ? script.isolateSites(site)
                    : script.getMachine(site).cutPower();
            runWrites(random, random.nextLong(2 * LEASE_NANOS));
            endFault.run();
            runWrites(random, random.nextLong(2 * LEASE_NANOS));
        }
        script.awaitSettledMembers();
        script.runFor(20 * LEASE_NANOS);

        GROUP_IDS.forEach(this::assertReplicasAgree);
        script.commitWrites(A, GROUP_IDS, 1);
        script.runFor(2 * LEASE_NANOS);
        GROUP_IDS.forEach(this::assertReplicasAgree);
    }

    /** The command notifies the survivors that it saw as STARTING. One that runs by then must not become a second executor. */
    @Test
    void notifiedSurvivorExecutesNoRecovery() {
        List.of(A, B, C).forEach(site -> script.getMachine(site).getData().wipeDisks());
        MembershipHistory membership = script.cluster.getMembership();
        long initialVersion = membership.getLatestMap().getVersion();
        LostMembers.Builder lost =
                LostMembers.newBuilder().addAllMemberIds(membership.listLostMemberIds(membership.getLatestMap()));
        MembershipChange.Builder change = MembershipChange.newBuilder().setDeclareLost(lost);
        MembershipChange.Builder notification =
                MembershipChange.newBuilder().setDeclareLost(lost.setIsNotification(true));

        assertThat(script.changeMembership(E, notification)).isNull();
        script.runFor(LEASE_NANOS);
        assertThat(membership.getLatestMap().getVersion()).isEqualTo(initialVersion);

        assertThat(script.changeMembership(D, change)).isNull();
        assertThat(membership.getLatestMap().getRecoveryMemberId())
                .isEqualTo(script.getMachine(D).getData().getMemberId());
    }

    @Test
    void laggingSurvivorKeepsItsRowsWhileOnlyWitnessesHaveJoined() {
        commitPlacement("a", "b", "c", "d");
        script.commitWrites(A, List.of(GROUP_ID), 2);
        script.runFor(LEASE_NANOS);
        Runnable endLag = script.isolateSites(D);
        script.runFor(2 * LEASE_NANOS);
        commitPlacement("a", "b", "c");
        script.commitWrites(A, List.of(GROUP_ID), 3);
        script.runFor(LEASE_NANOS);
        commitPlacement("b", "c", "d");
        script.runFor(LEASE_NANOS);

        List.of(A, B, C)
                .forEach(site -> script.getMachine(site).getData().wipeDisks().run());
        script.runFor(5 * LEASE_NANOS);
        endLag.run();
        Runnable deliverCopies = script.addRule(transmission -> {
            if (transmission.getReceiver().getSite() != A
                    && transmission.getFrame().getNodeMessagesList().stream()
                            .anyMatch(message -> message.getMembership().hasCopyReply())) {
                transmission.dropFrame();
            }
        });

        declareLostMembers();
        script.runFor(20 * LEASE_NANOS);
        deliverCopies.run();
        script.awaitSettledMembers();

        assertThat(script.readCount(GROUP_ID, D)).isEqualTo(2);
    }

    @Test
    void joiningMemberContinuesFromItsOwnRowsIfTheyAreTheLatest() {
        script.commitWrites(A, List.of(GROUP_ID), 2);
        // The member copies the group, and never becomes a voter.
        Runnable deliverReports = script.addRule(transmission -> {
            Frame.Builder frame = transmission.getFrame().toBuilder();
            frame.getNodeMessagesBuilderList().stream()
                    .filter(message -> message.getMembership().hasMemberReport())
                    .forEach(message -> message.getMembershipBuilder()
                            .getMemberReportBuilder()
                            .clearCopiedJoinEpochs());
            transmission.replaceFrame(frame.build());
        });

        Machine joiner = script.cluster.addMachine(C);
        MembershipChange.Builder replacement = MembershipChange.newBuilder();
        replacement
                .getReplaceBuilder()
                .setNodeName("c1")
                .setNewNodeName(joiner.getName())
                .setNewAddress(joiner.createMember().getAddress());
        assertThat(script.changeMembership(A, replacement)).isNull();
        script.runFor(20 * LEASE_NANOS);
        Runnable heal = script.isolateSites(C);
        commitPlacement("a", "b", "c", "d");
        script.commitWrites(A, List.of(GROUP_ID), 3);
        commitPlacement("a", "b", "d");
        script.runFor(2 * LEASE_NANOS);
        commitPlacement("a", "b", "c", "d");
        script.runFor(2 * LEASE_NANOS);
        List.of(A, B, D)
                .forEach(site -> script.getMachine(site).getData().wipeDisks().run());
        var _ = script.getMachine(C).getData().wipeDisks();
        heal.run();
        script.runFor(5 * LEASE_NANOS);

        declareLostMembers();
        deliverReports.run();

        script.awaitSettledMembers();
        assertThat(script.readCount(GROUP_ID, C)).isEqualTo(2);
    }

    private void commitPlacement(String... fullSites) {
        SetPlacement.Builder placement =
                SetPlacement.newBuilder().setHomeSite(fullSites[0]).addAllFullSites(List.of(fullSites));
        script.awaitSuccesses(List.of(script.execute(
                A,
                script.createRequest(GROUP_ID)
                        .setCommit(script.testbed
                                .client()
                                .createCommit(script.testbed.registry().allocateId())
                                .setSetPlacement(placement))
                        .build())));
    }

    private void runWrites(SeededRandom random, long durationNanos) {
        for (long endNanos = script.getNowNanos() + durationNanos; script.getNowNanos() < endNanos; ) {
            script.execute(random.drawElement(SITES), script.createWrite(random.drawElement(GROUP_IDS)));
            script.runFor(LEASE_NANOS / 40);
        }
    }

    private void declareLostMembers() {
        MembershipHistory membership = script.cluster.getMembership();
        List<Integer> lostIds = membership.listLostMemberIds(membership.getLatestMap());
        int site = SITES.stream()
                .filter(candidate -> script.getMachine(candidate).getData().getMemberId() != 0)
                .findFirst()
                .orElseThrow();
        MembershipChange.Builder change = MembershipChange.newBuilder()
                .setDeclareLost(LostMembers.newBuilder().addAllMemberIds(lostIds));
        if (script.changeMembership(site, change) != null) {
            // A survivor that restarted without a majority runs only after the first command.
            script.runFor(2 * LEASE_NANOS);
            assertThat(script.changeMembership(site, change)).isNull();
        }
    }

    private void assertReplicasAgree(String groupId) {
        List<ReplicaStatus> replicas = SITES.stream()
                .map(site -> script.describeReplica(groupId, site))
                .toList();
        List<ReplicaStatus> fullReplicas = replicas.stream()
                .filter(replica -> replica.getHasRows() && replica.getCommitPosition() > 0)
                .toList();
        assertThat(fullReplicas)
                .as("%s: %s", groupId, replicas)
                .hasSizeGreaterThanOrEqualTo(3)
                .allMatch(replica -> replica.getCommitPosition()
                                == fullReplicas.getFirst().getCommitPosition()
                        && replica.getChecksum() == fullReplicas.getFirst().getChecksum());
    }
}
