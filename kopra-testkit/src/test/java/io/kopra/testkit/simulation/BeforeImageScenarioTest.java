package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.BackupChange;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.DeleteGroup;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.ListGroupsRequest;
import io.kopra.api.proto.ListGroupsResponse;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BeforeImageScenarioTest {
    private final ScriptedCluster script = ScriptedCluster.startWithGroup();

    @Test
    void nodesReleaseTheBeforeImagesThatNoCommandHasReleased() {
        script.commitWrite(A);
        submitChange(BackupChange.Kind.START_CUT);
        script.commitWrite(A);
        submitChange(BackupChange.Kind.END_CUT);
        assertThat(listGroupsWithBeforeImages(A)).containsExactly(GROUP_ID);

        script.runFor(Duration.ofMinutes(5).toNanos() + 5 * LEASE_NANOS);

        assertThat(List.of(A, B, C))
                .allMatch(site -> listGroupsWithBeforeImages(site).isEmpty());
    }

    @Test
    void deleteOnFullDisksWaitsForTheEndOfTheBackup() {
        script.commitWrite(A);
        submitChange(BackupChange.Kind.START_CUT);
        script.cluster.getMachines().forEach(machine -> {
            var _ = machine.getHardware().fullDisk.addHold();
        });
        script.runFor(LEASE_NANOS);

        assertThat(deleteGroup().getError().getCode()).isEqualTo(ErrorCode.DISK_FULL);
        submitChange(BackupChange.Kind.END_CUT);
        assertThat(deleteGroup().hasError()).isFalse();
    }

    private Response deleteGroup() {
        CommitRequest.Builder commit = script.testbed
                .client()
                .createCommit(script.testbed.registry().allocateId())
                .setDeleteGroup(DeleteGroup.getDefaultInstance());
        return script.execute(
                        A, script.createRequest(GROUP_ID).setCommit(commit).build())
                .awaitResponse();
    }

    private void submitChange(BackupChange.Kind kind) {
        MembershipChange change = MembershipChange.newBuilder()
                .setBackup(BackupChange.newBuilder().setKind(kind).setRunId(1))
                .build();
        script.getMachine(A)
                .runOnNode(node ->
                        node.changeMembership(change, error -> assertThat(error).isNull()));
        script.runFor(2 * LEASE_NANOS);
    }

    private List<String> listGroupsWithBeforeImages(int site) {
        List<ListGroupsResponse> pages = new ArrayList<>();
        ListGroupsRequest request =
                ListGroupsRequest.newBuilder().setOnlyWithBeforeImages(true).build();
        script.getMachine(site).runOnNode(node -> node.listGroups(request, pages::add));
        script.runUntil(() -> !pages.isEmpty());
        return pages.getFirst().getGroupIdsList().stream()
                .filter(GROUP_ID::equals)
                .toList();
    }
}
