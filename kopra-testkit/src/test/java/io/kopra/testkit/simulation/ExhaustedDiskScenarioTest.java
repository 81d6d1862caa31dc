package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.kopra.api.ConditionalWriteBuilder;
import io.kopra.api.Key;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.DeleteGroup;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import io.kopra.junit.KnownBug;
import io.kopra.testkit.simulation.cluster.Machine;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Current reads while no node can extend its WAL or complete a checkpoint. */
class ExhaustedDiskScenarioTest {
    /** One entry for each of these groups needs more blocks than the preallocated WAL segments have. */
    private static final List<String> IDLE_GROUP_IDS = ScriptedCluster.listGroupIds(128);

    private final ScriptedCluster script = ScriptedCluster.startWithGroup();

    @BeforeEach
    void createIdleGroups() {
        script.createGroups(IDLE_GROUP_IDS);
    }

    @Test
    void servesCurrentReadsOfIdleGroups() {
        exhaustDisks();

        IDLE_GROUP_IDS.forEach(groupId -> assertReadSucceeds(groupId, "with no restart and no delete"));
    }

    @Test
    void servesCurrentReadsOfIdleGroupsAfterAPowerLossOfAllSites() {
        script.cluster.getMachines().forEach(machine -> machine.cutPower().run());
        script.commitWrite(A);
        exhaustDisks();

        IDLE_GROUP_IDS.forEach(groupId -> assertReadSucceeds(groupId, "after a power loss"));
    }

    @Test
    void servesCurrentReadsWhileADeleteInAnotherGroupWaits() {
        exhaustDisks();
        List<String> undecidedGroupIds = submitBurstOfDeletes();
        script.runFor(2 * LEASE_NANOS);
        assertThat(script.cluster.getMachines())
                .allMatch(machine -> machine.getStatus().getIsWalStalled());

        assertReadSucceeds(GROUP_ID, "while a delete waits for WAL space");
        IDLE_GROUP_IDS.stream()
                .filter(groupId -> !undecidedGroupIds.contains(groupId))
                .forEach(groupId -> assertReadSucceeds(groupId, "while a delete waits for WAL space"));
    }

    @Test
    void refusesDeletesBeforeOneStaysUndecidedAndBlocksItsGroupsReads() {
        exhaustDisks();

        for (String groupId : IDLE_GROUP_IDS) {
            Response response = deleteGroup(groupId);
            if (response.hasError()) {
                assertThat(response.getError().getCode()).isEqualTo(ErrorCode.DISK_FULL);
                assertReadSucceeds(groupId, "after the refusal of its delete");
                assertThat(script.describeReplica(groupId, A).getProblemsList())
                        .anyMatch(problem -> problem.startsWith("Writes and deletes are refused"))
                        .noneMatch(problem -> problem.contains("deletes are accepted"));
                return;
            }
        }
        fail("No delete was refused");
    }

    @Test
    void servesCurrentReadsOfAGroupWhoseDeleteExceedsTheWal() {
        exhaustDisks();

        // No WAL segment that exists has room for 40 keys.
        Response response = script.submit(A, createRowDelete(GROUP_ID, 40)).awaitResponse();
        script.runFor(2 * LEASE_NANOS);

        assertReadSucceeds(GROUP_ID, "after its own large delete");
        assertThat(response.getError().getCode()).isEqualTo(ErrorCode.DISK_FULL);
        assertThat(deleteGroup(GROUP_ID).hasError()).isFalse();
    }

    @Test
    @KnownBug(name = "deletes_without_space_fail_reads", failure = "failed after a burst of deletes")
    void servesCurrentReadsOfGroupsWhoseDeletesTogetherExceedTheWal() {
        exhaustDisks();
        List<String> groupIds = submitBurstOfDeletes();
        script.runFor(2 * LEASE_NANOS);

        groupIds.forEach(groupId -> assertReadSucceeds(groupId, "after a burst of deletes"));
    }

    private void exhaustDisks() {
        script.runFor(5 * LEASE_NANOS);
        for (Machine machine : script.cluster.getMachines()) {
            machine.getHardware().fullDisk.addHold();
            machine.getHardware().disk.setExhausted(true);
            machine.getHardware().store.setExhausted(true);
        }
        script.runFor(LEASE_NANOS);
    }

    /** Each delete fits in the WAL, but not all of them, and no heartbeat comes between them. Returns their groups. */
    private List<String> submitBurstOfDeletes() {
        List<String> groupIds = IDLE_GROUP_IDS.subList(0, 40);
        groupIds.forEach(groupId -> script.submit(A, createRowDelete(groupId, 1)));
        return groupIds;
    }

    private Request createRowDelete(String groupId, int keyCount) {
        Key prefix = Key.fromText("absent");
        script.testbed.checker().allowUnmodeledWrites(groupId, prefix.getPrefixRange());
        ConditionalWriteBuilder write = new ConditionalWriteBuilder();
        IntStream.range(0, keyCount).forEach(index -> write.deleteRow(prefix.appendElements(index, "k".repeat(3_000))));
        CommitRequest.Builder commit = script.testbed
                .client()
                .createCommit(script.testbed.registry().allocateId())
                .setConditionalWrite(write.build());
        return script.createRequest(groupId).setCommit(commit).build();
    }

    private Response deleteGroup(String groupId) {
        CommitRequest.Builder commit = script.testbed
                .client()
                .createCommit(script.testbed.registry().allocateId())
                .setDeleteGroup(DeleteGroup.getDefaultInstance());
        return script.submit(A, script.createRequest(groupId).setCommit(commit).build())
                .awaitResponse();
    }

    private void assertReadSucceeds(String groupId, String condition) {
        for (int site = 0; site < script.cluster.getMachines().size(); site++) {
            Response response = script.submit(site, script.createRead(groupId)).awaitResponse();
            assertThat(response.hasError())
                    .withFailMessage(
                            "The current read of groupId=%s at site=%d failed %s: errorCode=%s, isWalStalled=%s",
                            groupId,
                            site,
                            condition,
                            response.getError().getCode(),
                            script.getMachine(A).getStatus().getIsWalStalled())
                    .isFalse();
        }
    }
}
