package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.D;
import static io.kopra.testkit.simulation.ScriptedCluster.E;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.LostMembers;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.NodeState;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.environment.Network;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.Handshake;
import io.kopra.core.proto.NodeMessage;
import io.kopra.core.proto.PeerRecord;
import io.kopra.core.proto.ProgressReport;
import io.kopra.junit.KnownBug;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Schedules in which B gets reports and maps from a process that it has not admitted. */
class UnadmittedSenderScenarioTest {
    private final ScriptedCluster script = ScriptedCluster.startWithGroup();
    private final ShardMap shardMap = script.cluster.getMembership().getLatestMap();

    /** A starting process sends run id 0. */
    @ParameterizedTest
    @ValueSource(longs = {0, 77})
    void lossReportOfACopyOfAPeerIsIgnored(long runId) {
        PeerRecord.Builder record =
                PeerRecord.newBuilder().setMemberId(2).setIncarnation(2).setRunId(99);
        Handshake.Builder report = Handshake.newBuilder()
                .setProgressReport(ProgressReport.newBuilder().setRecord(record));

        assertIgnored(createFrameOfCopy(runId)
                .addNodeMessages(NodeMessage.newBuilder().setHandshake(report)));
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 77})
    void shardMapOfACopyOfAPeerIsIgnored(long runId) {
        ShardMap withoutB = shardMap.toBuilder().setVersion(2).removeMembers(B).build();

        assertIgnored(createFrameOfCopy(runId).setShardMapVersion(2).setShardMap(withoutB.toByteString()));
    }

    @Test
    @KnownBug(name = "starting_node_believes_cluster_copy", failure = "the member id of the starting node")
    void startingNodeIgnoresTheShardMapOfACopyOfAPeer() {
        script.getMachine(B).getData().allowLossReport();
        Runnable _ = script.isolateSites(B);
        script.getMachine(B).killProcess().run();
        script.runFor(LEASE_NANOS);
        ShardMap.Builder withoutB = shardMap.toBuilder().setVersion(2).setLastMemberId(6);
        withoutB.getMembersBuilder(B).setMemberId(6).setAddress("copy:1");
        withoutB.getShardsBuilderList().forEach(shard -> shard.setMemberIds(B, 6));
        Frame frame = createFrameOfCopy(77)
                .setShardMapVersion(2)
                .setShardMap(withoutB.build().toByteString())
                .build();

        script.getMachine(B).runOnNode(node -> node.receiveFrame(frame));
        script.runFor(LEASE_NANOS);

        assertThat(getStatus().getMemberId())
                .as("the member id of the starting node")
                .isEqualTo(2);
    }

    @Test
    void memberLearnsOfItsRemovalFromPeersThatHaveAllRestarted() {
        Runnable heal = script.isolateSites(B);
        script.runFor(LEASE_NANOS);
        script.getMachine(B).getData().allowLossReport();
        MembershipChange.Builder change = MembershipChange.newBuilder()
                .setDeclareLost(LostMembers.newBuilder().addMemberIds(2));
        assertThat(script.changeMembership(A, change)).isNull();
        script.runFor(LEASE_NANOS);
        List.of(A, C, D, E)
                .forEach(site -> script.getMachine(site).killProcess().run());
        script.runFor(2 * LEASE_NANOS);

        heal.run();

        script.awaitSettledMembers();
        assertThat(getStatus().getMemberId()).isGreaterThan(5);
    }

    /** The simulator cannot copy a process, so A gets the progress that B would have made after such a snapshot. */
    @Test
    void processThatASnapshotHasTakenBackCastsNoVoteForAPeerThatHasSeenMore() {
        script.getMachine(B).getData().allowLossReport();
        long sequence = script.getHardware(B).watermark.getSyncedSequence();
        script.getMachine(A)
                .deliverFrame(createFrameOfCopy(script.getHardware(B).watermark.getRunId())
                        .setSenderMemberId(2)
                        .setSenderAddress("b1:1")
                        .setReceiverMemberId(1)
                        .setSyncedSequence(sequence + 1_000)
                        .build());
        script.sentMessages.clear();

        script.execute(A, script.createWrite(ScriptedCluster.GROUP_ID));
        script.runFor(LEASE_NANOS / 10);

        assertThat(script.sentMessages).noneMatch(sent -> sent.senderSite() == B && sent.isAccepted());
        script.awaitSettledMembers();
        assertThat(getStatus().getMemberId()).isEqualTo(6);
    }

    /** A gets the progress of one lost batch. B then syncs more batches than that without A, and A may restart. */
    @ParameterizedTest
    @CsvSource({"true, false", "true, true", "false, true"})
    void snapshotIsDetectedAfterTheProcessHasPassedTheLostSequence(boolean hasLostBatch, boolean restartsPeer) {
        script.getMachine(B).getData().allowLossReport();
        script.runFor(LEASE_NANOS);
        Runnable heal = script.isolateSites(A);
        script.runFor(LEASE_NANOS / 10);
        long lostSequence = script.getHardware(B).watermark.getSyncedSequence() + 1;
        if (hasLostBatch) {
            Frame frame = createFrameOfCopy(script.getHardware(B).watermark.getRunId())
                    .setSenderMemberId(2)
                    .setSenderAddress("b1:1")
                    .setReceiverMemberId(1)
                    .setSyncedSequence(lostSequence)
                    .setPacedSequence(lostSequence)
                    .build();
            script.getMachine(A).runOnNode(node -> node.receiveFrame(frame));
        }
        script.commitWrites(B, List.of(ScriptedCluster.GROUP_ID), 5);
        assertThat(script.getHardware(B).watermark.getSyncedSequence()).isGreaterThan(lostSequence);
        if (restartsPeer) {
            script.getMachine(A).killProcess().run();
        }

        heal.run();
        script.runFor(5 * LEASE_NANOS);

        script.awaitSettledMembers();
        assertThat(getStatus().getMemberId()).isEqualTo(hasLostBatch ? 6 : 2);
    }

    private Frame.Builder createFrameOfCopy(long runId) {
        return Frame.newBuilder()
                .setFormatVersion(Network.PROTOCOL_VERSION)
                .setClusterId(shardMap.getClusterId())
                .setSenderMemberId(1)
                .setSenderIncarnation(2)
                .setSenderRunId(runId)
                .setSenderAddress("a1:1")
                .setReceiverMemberId(2)
                .setShardMapVersion(1);
    }

    private void assertIgnored(Frame.Builder frame) {
        script.getMachine(B).runOnNode(node -> node.receiveFrame(frame.build()));
        script.runFor(2 * LEASE_NANOS);

        assertThat(getStatus())
                .extracting(NodeStatus::getState, NodeStatus::getMemberId, NodeStatus::getShardMapVersion)
                .containsExactly(NodeState.RUNNING, 2, 1L);
    }

    private NodeStatus getStatus() {
        return Objects.requireNonNull(script.getMachine(B).getStatus());
    }
}
