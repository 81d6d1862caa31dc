package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.D;
import static io.kopra.testkit.simulation.ScriptedCluster.E;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static io.kopra.testkit.simulation.ScriptedCluster.ROUND_TRIP_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.LostMembers;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.NodeState;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.proto.CopyChunk;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.NodeMessage;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.cluster.MachineData;
import io.kopra.testkit.simulation.cluster.SeededRandom;
import io.kopra.testkit.simulation.workload.Action;
import io.kopra.testkit.simulation.workload.ActionRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Schedules in which disks are wiped, rolled back or corrupted. */
class DiskLossScenarioTest {
    private final ScriptedCluster script = ScriptedCluster.startWithGroup();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void voterThatLostACommitFormsNoMajorityWithTheVotersThatNeverHadIt(boolean isWiped) {
        MachineData data = script.getMachine(C).getData();
        MachineData.Backup backup = data.createBackup();
        Runnable deliverMessages = script.dropMessages(sent -> sent.receiverSite() >= D);
        script.commitWrite(A);
        script.runFor(LEASE_NANOS / 4);
        Runnable heal = script.isolateSites(A, B);
        deliverMessages.run();
        (isWiped ? data.wipeDisks() : data.restoreBackup(backup, false)).run();

        script.runFor(5 * LEASE_NANOS);
        assertThat(getStatus(C).getState()).isEqualTo(isWiped ? NodeState.EMPTY : NodeState.STARTING);
        for (int site : List.of(C, D, E)) {
            assertThat(script.submit(site, script.createWrite(GROUP_ID))
                            .awaitResponse()
                            .hasError())
                    .isTrue();
            assertThat(script.submit(site, script.createRead(GROUP_ID))
                            .awaitResponse()
                            .hasError())
                    .isTrue();
        }

        heal.run();
        script.awaitSettledMembers();
        script.isolateSites(A, B);
        assertThat(script.readCount(GROUP_ID, C)).isEqualTo(1);
        assertThat(getStatus(C).getMemberId()).isEqualTo(6);
    }

    @Test
    void twoFullReplicasAreWipedAtOnceAndRebuildWhileWritesGoOn() {
        List<String> groupIds = ScriptedCluster.listGroupIds(300);
        script.createGroups(groupIds);
        script.commitWrites(A, groupIds, 1);
        script.getMachine(A).getData().wipeDisks().run();
        script.getMachine(B).getData().wipeDisks().run();
        script.runUntil(() -> getStatus(A).getJoiningShardCount() > 0);
        script.commitWrites(A, groupIds, 1);
        // The copy is interrupted midway.
        script.runUntil(() -> script.getCounter(B, "copied_groups") > 0);
        script.getMachine(B).cutPower().run();
        script.awaitSettledMembers();

        script.auditCluster();
        script.isolateSites(C, D);
        assertThat(script.readCount(groupIds.getLast(), A)).isEqualTo(2);
    }

    @Test
    void wholeClusterRestartsInAFewRoundTrips() {
        script.cluster.getMachines().forEach(machine -> machine.killProcess().run());

        script.runFor(2 * ROUND_TRIP_NANOS);
        assertThat(script.cluster.getMachines())
                .allMatch(machine -> getStatus(machine.getSite()).getState() == NodeState.RUNNING);
    }

    @Test
    void restartedNodeWithoutAMajorityRefusesWritesAndNamesItsSilentPeers() {
        Runnable heal = script.isolateSites(A, B);
        script.getMachine(A).cutPower().run();
        script.runFor(LEASE_NANOS);
        Response response = script.submit(A, script.createWrite(GROUP_ID)).awaitResponse();
        assertThat(response.getError().getCode()).isEqualTo(ErrorCode.NO_MAJORITY);
        assertThat(getStatus(A).getWaitingReason()).endsWith("[c1, d1, e1]");
        heal.run();
        script.commitWrite(A);
    }

    @Test
    void joiningMembersThatHaveSeenARestartedNodeCountInItsCheck() {
        List.of(B, C)
                .forEach(site -> script.getMachine(site).getData().wipeDisks().run());
        script.runUntil(
                () -> getStatus(B).getJoiningShardCount() > 0 && getStatus(C).getJoiningShardCount() > 0);
        script.isolateSites(D);
        script.runFor(LEASE_NANOS);
        restartAndAwaitRunning(script.getMachine(A));
        assertThat(getStatus(B).getJoiningShardCount()).isPositive();
    }

    @Test
    void wipedNodeThatIsGivenTheFirstMapAgainDoesNotReuseItsMemberId() {
        ShardMap firstMap = script.cluster.getMembership().getLatestMap();
        Machine machine = script.getMachine(C);
        Runnable heal = script.isolateSites(C);
        machine.getData().wipeDisks().run();
        script.runFor(ROUND_TRIP_NANOS);
        machine.getData().allowLossReport();
        machine.runOnNode(node -> node.initializeNode(firstMap, () -> {}));
        script.runFor(LEASE_NANOS);
        assertThat(getStatus(C).getState()).isEqualTo(NodeState.STARTING);
        heal.run();
        script.awaitSettledMembers();
        assertThat(getStatus(C).getMemberId()).isEqualTo(6);
    }

    @Test
    void corruptWalAndCorruptChunksInTransitAreDetectedAndRepaired() {
        script.commitWrites(A, List.of(GROUP_ID), 10);
        script.runFor(LEASE_NANOS);
        List<Frame> corruptedFrames = new ArrayList<>();
        script.addRule(transmission -> {
            Frame.Builder frame = transmission.getFrame().toBuilder();
            for (NodeMessage.Builder message : frame.getNodeMessagesBuilderList()) {
                if (message.getMembership().getCopyReply().hasChunk() && corruptedFrames.size() < 2) {
                    CopyChunk.Builder chunk =
                            message.getMembershipBuilder().getCopyReplyBuilder().getChunkBuilder();
                    byte[] records = chunk.getRecords().toByteArray();
                    records[records.length / 2] ^= 1;
                    chunk.setRecords(ByteString.copyFrom(records));
                    corruptedFrames.add(frame.build());
                    transmission.replaceFrame(frame.build());
                }
            }
        });
        // Most bits of the WAL are padding or in recycled segments.
        MachineData data = script.getMachine(A).getData();
        for (SeededRandom random = new SeededRandom(1); data.getMemberId() == 1; script.runFor(LEASE_NANOS)) {
            data.flipWalBit(random).run();
        }
        script.awaitSettledMembers();
        assertThat(corruptedFrames).hasSize(2);
        script.auditCluster();
    }

    @Test
    void lostMajorityReturnsOnlyOnTheOperatorsCommand() {
        String survivingGroupId = "led-by-d";
        script.commitWrites(D, List.of(survivingGroupId), 3);
        script.runFor(LEASE_NANOS);
        List.of(A, B, C)
                .forEach(site -> script.getMachine(site).getData().wipeDisks().run());
        script.getMachine(D).cutPower().run();
        script.runFor(20 * LEASE_NANOS);
        assertThat(getStatus(A).getState()).isEqualTo(NodeState.EMPTY);
        assertThat(getStatus(D).getState()).isEqualTo(NodeState.STARTING);

        MembershipChange.Builder change = MembershipChange.newBuilder()
                .setDeclareLost(LostMembers.newBuilder().addAllMemberIds(List.of(1, 2, 3)));
        assertThat(script.changeMembership(D, change)).isNotNull();
        script.runUntil(() -> getStatus(D).getState() == NodeState.RUNNING);
        assertThat(script.changeMembership(D, change)).isNull();
        script.awaitSettledMembers();

        assertThat(script.readCount(survivingGroupId, A)).isEqualTo(3);
        // Only witnesses of this group survived, so it has its position and no rows.
        assertThat(script.getCounter(A, "emptied_groups")).isEqualTo(1);
        // One generation is for the recovery, and one because D started with no verified majority.
        assertThat(script.countGenerations()).isEqualTo(2);
        assertThat(script.commitWrite(A)).isEqualTo(2);
        assertThat(script.cluster.getMembership().getLatestMap().getRecoveryMemberId())
                .isZero();

        // The system group commits maps again.
        script.getMachine(D).getData().wipeDisks().run();
        script.awaitSettledMembers();
        assertThat(script.readCount(survivingGroupId, D)).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recoveryCopiesTheRowsThatOnlyAJoiningMemberHolds(boolean isJoinerCutOff) {
        script.commitWrite(A);
        script.runFor(2 * LEASE_NANOS);
        MoveScript moves = new MoveScript(script);
        Machine joiner = moves.replaceNode(A);
        script.runUntil(() -> moves.getShard().getJoinsCount() > 0);
        // A new member votes one lease duration after its copy, so it has the rows and is still joining.
        script.runFor(LEASE_NANOS / 2);

        List.of(A, B, C)
                .forEach(site -> script.getMachine(site).getData().wipeDisks().run());
        // After a restart, it repeats its copy, so it is still joining when B and C start theirs.
        joiner.killProcess().run();
        script.runFor(5 * LEASE_NANOS);
        assertThat(script.changeMembership(
                        D,
                        MembershipChange.newBuilder()
                                .setDeclareLost(LostMembers.newBuilder().addAllMemberIds(List.of(1, 2, 3)))))
                .isNull();
        if (isJoinerCutOff) {
            Runnable heal = script.isolateSites(A);
            script.runFor(10 * LEASE_NANOS);
            heal.run();
        }
        script.awaitSettledMembers();

        assertThat(moves.getShard().getGeneration()).isNotZero();
        assertThat(script.cluster.getMembership().listMaps())
                .extracting(
                        shardMap -> shardMap.getShards(moves.getShardIndex()).getGeneration())
                .containsOnly(0L, moves.getShard().getGeneration());
        assertThat(script.cluster.getMachines())
                .allMatch(machine -> machine.sumCounters().getOrDefault("emptied_groups", 0L) == 0);
        assertThat(script.readCount(GROUP_ID, B)).isOne();
        script.auditCluster();
    }

    @Test
    void recoveryDoesNotWaitForALostNodeThatNeverStartsAgain() {
        script.commitWrites(D, List.of("led-by-d"), 3);
        script.runFor(LEASE_NANOS);
        script.isolateSites(A);
        List.of(A, B, C)
                .forEach(site -> script.getMachine(site).getData().wipeDisks().run());
        script.runFor(5 * LEASE_NANOS);

        assertThat(script.changeMembership(
                        D,
                        MembershipChange.newBuilder()
                                .setDeclareLost(LostMembers.newBuilder().addAllMemberIds(List.of(1, 2, 3)))))
                .isNull();

        assertThat(script.readCount("led-by-d", B)).isEqualTo(3);
        assertThat(script.commitWrite(B)).isEqualTo(2);
    }

    @Test
    void receiverAppliesNewMessagesOfASenderWhoseLogPositionsAreReused() {
        String receiverId = "led-by-d";
        script.commitWrites(D, List.of(receiverId), 1);
        Runnable heal = script.dropMessages(
                sent -> sent.receiverSite() >= D && sent.message().getGroupId().equals(GROUP_ID));
        for (int count = 0; count < 3; count++) {
            sendMessage(receiverId);
        }
        assertThat(script.readCount(receiverId, D)).isEqualTo(4);
        List.of(A, B, C)
                .forEach(site -> script.getMachine(site).getData().wipeDisks().run());
        heal.run();
        script.runFor(5 * LEASE_NANOS);
        assertThat(script.changeMembership(
                        D,
                        MembershipChange.newBuilder()
                                .setDeclareLost(LostMembers.newBuilder().addAllMemberIds(List.of(1, 2, 3)))))
                .isNull();
        script.awaitSettledMembers();

        assertThat(sendMessage(receiverId)).isEqualTo(2);
        assertThat(script.readCount(receiverId, D)).isEqualTo(5);
        assertThat(script.describeReplica(GROUP_ID, A).getOutboxMessageCount()).isZero();
    }

    /** Returns the sender's position, after the message has had time to arrive. */
    private long sendMessage(String receiverId) {
        ActionRegistry registry = script.testbed.registry();
        Action sender = registry.createAction(new Action.Send(List.of(receiverId), registry.createAction(), true));
        long position = script.awaitSuccesses(List.of(script.submit(A, script.createWrite(GROUP_ID, sender))))
                .getFirst()
                .getPosition();
        script.runFor(2 * LEASE_NANOS);
        return position;
    }

    private void restartAndAwaitRunning(Machine machine) {
        machine.killProcess().run();
        script.runFor(LEASE_NANOS);
        assertThat(getStatus(machine.getSite()).getState()).isEqualTo(NodeState.RUNNING);
    }

    private NodeStatus getStatus(int site) {
        return Objects.requireNonNullElse(script.getMachine(site).getStatus(), NodeStatus.getDefaultInstance());
    }
}
