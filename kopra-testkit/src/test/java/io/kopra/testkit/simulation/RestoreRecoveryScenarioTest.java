package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.D;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.LostMembers;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.ReadRequest;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.RestoreChunk;
import io.kopra.api.proto.Row;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestoreRecoveryScenarioTest {
    private static final Row ROW = Row.newBuilder()
            .setKey(ByteString.copyFromUtf8("key"))
            .setValue(ByteString.copyFromUtf8("in backup"))
            .build();

    private final ScriptedCluster script = ScriptedCluster.startWithGroup();

    @Test
    void resumedRestoreRefillsAGroupThatARecoveryHasEmptied() {
        commitRestore();
        script.runFor(10 * LEASE_NANOS);
        List.of(A, B, C)
                .forEach(site -> script.getMachine(site).getData().wipeDisks().run());
        script.runFor(5 * LEASE_NANOS);
        MembershipChange.Builder change = MembershipChange.newBuilder()
                .setDeclareLost(LostMembers.newBuilder().addAllMemberIds(List.of(1, 2, 3)));
        assertThat(script.changeMembership(D, change)).isNull();
        script.awaitSettledMembers();
        assertThat(readValue()).isEqualTo(ByteString.EMPTY);

        commitRestore();

        assertThat(readValue()).as("the restored value").isEqualTo(ROW.getValue());
    }

    private void commitRestore() {
        RestoreChunk.Builder chunk =
                RestoreChunk.newBuilder().setRestoreId(7).setIsLast(true).addRows(ROW);
        executeRequest(script.createRequest(GROUP_ID)
                .setCommit(script.createWrite(GROUP_ID).getCommit().toBuilder().setRestoreChunk(chunk)));
    }

    private ByteString readValue() {
        ReadRequest.Builder read =
                ReadRequest.newBuilder().addQueries(Query.newBuilder().setGet(ROW.getKey()));
        return executeRequest(script.createRequest(GROUP_ID).setRead(read))
                .getResults(0)
                .getValue();
    }

    private Response executeRequest(Request.Builder request) {
        return script.awaitSuccesses(List.of(script.execute(A, request.build())))
                .getFirst();
    }
}
