package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.D;
import static io.kopra.testkit.simulation.ScriptedCluster.E;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.api.Limits;
import io.kopra.api.Shards;
import io.kopra.api.proto.Consistency;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import io.kopra.core.model.NodeSettings.Timing;
import io.kopra.core.proto.NodeMessage;
import io.kopra.core.replica.StoreKeys;
import io.kopra.core.transaction.RowSpace;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** C has a row that the other full replicas lack, and the scrubber rejects it. */
class RejectedRowsScenarioTest {
    private static final ByteString ALTERED_KEY = ByteString.copyFromUtf8("altered");
    private static final Duration SCRUB_INTERVAL =
            Timing.DEFAULT.leaseDuration().multipliedBy(5);

    private final ScriptedCluster script = ScriptedCluster.startWithGroup(
            ScriptedCluster.createTiming(Timing.DEFAULT.replacementDelay(), SCRUB_INTERVAL));

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rejectedRowsOnAFullDiskAreNeitherServedNorDeleted(boolean cutsPower) {
        script.commitWrite(A);
        script.runFor(LEASE_NANOS);
        Runnable freeDisk = script.getHardware(C).fullDisk.addHold();
        alterRows();
        script.runFor(2 * SCRUB_INTERVAL.toNanos());
        if (cutsPower) {
            Runnable restart = script.getMachine(C).cutPower();
            script.commitWrite(A);
            List.of(A, B, D, E)
                    .forEach(site -> script.getMachine(site).cutPower().run());
            restart.run();
            alterRows(); // The alteration was not durable.
            script.runFor(10 * LEASE_NANOS);
        }

        Request.Builder read = script.createRequest(GROUP_ID);
        read.getReadBuilder()
                .setConsistency(Consistency.SNAPSHOT)
                .addQueriesBuilder()
                .setGet(ALTERED_KEY);
        Response response =
                script.awaitSuccesses(List.of(script.submit(C, read.build()))).getFirst();
        assertThat(response.getResults(0).hasValue()).isFalse();

        freeDisk.run();
        script.auditCluster();
        assertThat(new ForkedCluster(script).readSavedMutations(GROUP_ID))
                .anyMatch(mutation -> mutation.getPut().getKey().equals(ALTERED_KEY));
    }

    @Test
    void readOnlyTransactionReadsNoRejectedRows() {
        script.commitWrite(A);
        script.runFor(LEASE_NANOS);
        alterRows();
        script.commitWrite(A);
        script.runFor(LEASE_NANOS / 2);
        Request.Builder read = script.createRequest(GROUP_ID);
        read.getReadBuilder()
                .setConsistency(Consistency.SNAPSHOT)
                .setCreatesPin(true)
                .addQueriesBuilder()
                .setGet(ByteString.copyFromUtf8("other"));
        Response pinned = script.submit(C, read.build()).awaitResponse();
        read.getReadBuilder()
                .clearCreatesPin()
                .setConsistency(Consistency.PINNED)
                .setPinId(pinned.getPinId());
        assertThat(script.submit(C, read.build()).awaitResponse().hasError()).isFalse();

        script.runUntil(() -> script.getCounter(C, "installed_snapshots") > 0);

        assertThat(script.submit(C, read.build()).awaitResponse().hasError()).isTrue();
    }

    /** An incremental backup copies a group again only if its position has changed. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void idleGroupCommitsAnEntryAfterARejection(boolean isRestarted) {
        Runnable heal =
                script.addRule(transmission -> transmission.dropNodeMessages(NodeMessage.KindCase.FORWARDED_CALL));
        alterRows();
        script.runUntil(() -> script.getCounter(C, "installed_snapshots") > 0);
        if (isRestarted) {
            script.getMachine(C).killProcess().run();
        }

        heal.run();
        script.runFor(20 * LEASE_NANOS);

        assertThat(script.testbed.checker().getChosenPosition(GROUP_ID)).isEqualTo(2);
    }

    private void alterRows() {
        ByteString groupKey = StoreKeys.createGroupKey(Shards.computeShard(GROUP_ID, 4), GROUP_ID);
        // These fill the page before that of ALTERED_KEY.
        for (int index = 0; index < 20; index++) {
            script.getHardware(C)
                    .store
                    .putRow(
                            groupKey.concat(RowSpace.USER.encodeKey(ByteString.copyFromUtf8("a" + index))),
                            ByteString.copyFrom(new byte[Limits.MAX_PAGE_BYTES / 16]));
        }
        script.getHardware(C).store.putRow(groupKey.concat(RowSpace.USER.encodeKey(ALTERED_KEY)), ALTERED_KEY);
        script.testbed.checker().recordAlteredRows(script.getMachine(C), GROUP_ID);
    }
}
