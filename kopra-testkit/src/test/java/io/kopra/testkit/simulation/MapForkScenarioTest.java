package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.Shards;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.model.NodeSettings.Timing;
import io.kopra.core.model.ShardRecords;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.cluster.MachineData;
import io.kopra.testkit.simulation.workload.Action;
import io.kopra.testkit.simulation.workload.ActionRegistry;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One site of two nodes. The node with the system shard is restored from a copy, and the other keeps a later map. */
class MapForkScenarioTest {
    private final ScriptedCluster script = new ScriptedCluster(Timing.DEFAULT, List.of(2));
    private final Machine systemMachine;
    private final Machine otherMachine;
    private final String restoredGroupId;
    private final String otherGroupId;
    private final MachineData.Backup backup;

    MapForkScenarioTest() {
        script.cluster.startNodes();
        script.runFor(LEASE_NANOS);
        ShardMap shardMap = script.cluster.getMembership().getLatestMap();
        int systemId = ShardRecords.getSystemShard(shardMap).getMemberIds(A);
        int systemIndex = script.getMachine(0).getData().getMemberId() == systemId ? 0 : 1;
        systemMachine = script.getMachine(systemIndex);
        otherMachine = script.getMachine(1 - systemIndex);
        restoredGroupId = findGroupId(shardMap, systemMachine);
        otherGroupId = findGroupId(shardMap, otherMachine);
        commitWrite(restoredGroupId);
        Runnable restart = systemMachine.killProcess();
        backup = systemMachine.getData().createBackup();
        restart.run();
    }

    @Test
    void messagesAreAppliedAfterARollbackHasRepeatedTheRecoveryCount() {
        rebootMachine(systemMachine);
        for (int messageCount = 0; messageCount < 3; messageCount++) {
            sendMessage();
        }
        restoreSystemMachine().run();

        sendMessage();

        assertThat(script.readCount(otherGroupId, A)).isEqualTo(4);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void mapOfTheLostHistoryDoesNotMakeALostCommitABase(boolean restartsAfterGeneration) {
        commitWrite(restoredGroupId);
        long lostPosition = commitWrite(restoredGroupId);
        long lostHistoryId = script.getHistoryId(restoredGroupId, lostPosition);
        rebootMachine(otherMachine);
        rebootMachine(otherMachine);
        Runnable restartOtherMachine = restoreSystemMachine();
        long restoredPosition = commitWrite(restoredGroupId);
        script.runFor(LEASE_NANOS);
        if (restartsAfterGeneration) {
            systemMachine.killProcess().run();
        }

        restartOtherMachine.run();
        script.runFor(5 * LEASE_NANOS);

        assertThat(commitWrite(restoredGroupId)).isGreaterThan(restoredPosition);
        Request.Builder write = script.createWrite(restoredGroupId).toBuilder();
        write.getCommitBuilder().setBasePosition(lostPosition).setHistoryId(lostHistoryId);
        assertThat(script.execute(A, write.build()).awaitResponse().getError().getCode())
                .isEqualTo(ErrorCode.STALE_POSITION);
    }

    @Test
    void restoredMapDoesNotLowerThePositionsOfAnotherNode() {
        rebootMachine(otherMachine);
        rebootMachine(otherMachine);
        long position = commitWrite(otherGroupId);
        Runnable restartOtherMachine = restoreSystemMachine();
        rebootMachine(systemMachine);
        rebootMachine(systemMachine);

        restartOtherMachine.run();
        script.runFor(5 * LEASE_NANOS);

        assertThat(commitWrite(otherGroupId)).isGreaterThan(position);
    }

    @Test
    void twoMapsWithOneVersionAreReconciled() {
        rebootMachine(otherMachine);

        restoreSystemMachine().run();
        script.runFor(20 * LEASE_NANOS);

        List<ShardMap> shardMaps = new ArrayList<>();
        script.cluster.getMachines().forEach(machine -> machine.runOnNode(node -> shardMaps.add(node.getShardMap())));
        script.runUntil(() -> shardMaps.size() == 2);
        assertThat(shardMaps.getFirst()).as("the maps of the two nodes").isEqualTo(shardMaps.getLast());
    }

    /** Returns the action that starts the other node, which is stopped meanwhile. */
    private Runnable restoreSystemMachine() {
        Runnable restartOtherMachine = otherMachine.killProcess();
        systemMachine.getData().restoreBackup(backup, false).run();
        script.runFor(5 * LEASE_NANOS);
        return restartOtherMachine;
    }

    private void rebootMachine(Machine machine) {
        script.runFor(5 * LEASE_NANOS);
        machine.cutPower().run();
        script.runUntil(machine::hasSyncWatermark);
        script.runFor(5 * LEASE_NANOS);
    }

    private void sendMessage() {
        ActionRegistry registry = script.testbed.registry();
        Action sender = registry.createAction(new Action.Send(List.of(otherGroupId), registry.createAction(), true));
        script.awaitSuccesses(List.of(script.execute(A, script.createWrite(restoredGroupId, sender))));
        script.runFor(10 * LEASE_NANOS);
    }

    private long commitWrite(String groupId) {
        return script.awaitSuccesses(List.of(script.execute(A, script.createWrite(groupId))))
                .getFirst()
                .getPosition();
    }

    private static String findGroupId(ShardMap shardMap, Machine machine) {
        return ScriptedCluster.listGroupIds(100).stream()
                .filter(groupId -> shardMap.getShards(Shards.computeShard(groupId, shardMap.getShardsCount()))
                                .getMemberIds(A)
                        == machine.getData().getMemberId())
                .findFirst()
                .orElseThrow();
    }
}
