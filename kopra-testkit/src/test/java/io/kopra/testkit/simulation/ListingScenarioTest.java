package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.ListGroupsRequest;
import io.kopra.api.proto.ListGroupsResponse;
import io.kopra.api.proto.ListedGroup;
import io.kopra.api.proto.NodeState;
import io.kopra.api.proto.ShardRange;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The listing from which a backup learns which groups exist and have changed. */
class ListingScenarioTest {
    private final ScriptedCluster script = ScriptedCluster.startWithGroup();

    /** A crash loses the headers that the first page had stored. Recovery puts those replicas on the heap at first. */
    @Test
    void laterPageIsCompleteAfterARestart() {
        // A crash keeps a random prefix of the store's writes.
        for (int count = 0; count < 5; count++) {
            assertRestartChangesNoPage();
        }
    }

    @Test
    void groupWithAnUndecidedEntryPassesEveryFilter() {
        ListGroupsRequest.Builder request = ListGroupsRequest.newBuilder()
                .setShards(ShardRange.newBuilder().setEndShard(4))
                .setOnlyWithStagedRows(true)
                .setIncludesUndecided(true);
        assertThat(listPage(request).getGroupsList()).isEmpty();

        script.dropMessages(sent -> sent.receiverSite() != B || sent.senderSite() != A);
        script.submit(A, script.createWrite(ScriptedCluster.GROUP_ID));
        script.runFor(LEASE_NANOS / 4);

        assertThat(listPage(request).getGroupsList())
                .map(ListedGroup::getGroupId)
                .contains(ScriptedCluster.GROUP_ID);
    }

    private void assertRestartChangesNoPage() {
        script.commitWrites(A, ScriptedCluster.listGroupIds(4), 1);
        script.runFor(LEASE_NANOS);
        ListGroupsRequest.Builder request = ListGroupsRequest.newBuilder()
                .setShards(ShardRange.newBuilder().setEndShard(4))
                .setLimit(1);
        request.setPageToken(listPage(request).getNextPageToken()).clearLimit();
        ListGroupsResponse expectedPage = listPage(request);

        script.getMachine(B).killProcess().run();
        script.runUntil(() -> script.getMachine(B).getStatus() != null
                && script.getMachine(B).getStatus().getState() == NodeState.RUNNING);

        assertThat(expectedPage.getGroupsCount()).isGreaterThanOrEqualTo(4);
        assertThat(listPage(request)).isEqualTo(expectedPage);
    }

    private ListGroupsResponse listPage(ListGroupsRequest.Builder request) {
        List<ListGroupsResponse> pages = new ArrayList<>();
        script.getMachine(B).runOnNode(node -> node.listGroups(request.build(), pages::add));
        script.runUntil(() -> !pages.isEmpty());
        return pages.getFirst();
    }
}
