package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.D;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.api.Shards;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.DeleteGroup;
import io.kopra.core.environment.ReadMode;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.replica.StoreKeys;
import io.kopra.testkit.simulation.workload.Action;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The rows of a snapshot that was never finished. */
class PartialRowsScenarioTest {
    private final ScriptedCluster script = ScriptedCluster.startWithGroup();

    @Test
    void demotionAfterARestartDropsThePartialRows() {
        Runnable _ = copyFirstChunk();
        Runnable restart = script.getMachine(D).killProcess();
        setFullSites("a", "b", "c");
        Runnable _ = script.dropCopyMessages(sent -> sent.isRowRequest());

        restart.run();
        script.auditCluster();

        assertThat(script.sentCopyMessages)
                .anyMatch(sent -> sent.isRowChunk() && !sent.reply().getChunk().getIsLast());
        assertThat(listStoredKeys(D)).isEmpty();
        assertThat(listStoredKeys(A)).isNotEmpty();
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true"})
    void deletionFreesThePartialRowsOnAFullDisk(boolean hasMissedPut, boolean isRestarted) {
        Runnable deliverChunks = copyFirstChunk();
        Runnable freeDisk = script.getHardware(D).fullDisk.addHold();
        script.runFor(20 * LEASE_NANOS);
        assertThat(listStoredKeys(D)).as("the rows of an unchanged group").isNotEmpty();
        Runnable restart = isRestarted ? script.getMachine(D).killProcess() : () -> {};
        if (hasMissedPut) {
            script.commitWrite(A);
        }

        executeCommit(createCommit().setDeleteGroup(DeleteGroup.getDefaultInstance()));
        restart.run();
        script.runFor(5 * LEASE_NANOS);

        assertThat(listStoredKeys(D)).isEmpty();
        freeDisk.run();
        deliverChunks.run();
        script.auditCluster();
        assertThat(listStoredKeys(D)).isEqualTo(listStoredKeys(A));
    }

    /** Makes site D a full site, whose later chunks are dropped until the returned action runs. */
    private Runnable copyFirstChunk() {
        for (int index = 0; index < 8; index++) {
            Action action = script.testbed.registry().createAction(null, List.of(), List.of(), 30_000, 0);
            script.awaitSuccesses(List.of(script.execute(A, script.createWrite(GROUP_ID, action))));
        }
        Runnable deliverChunks = script.dropCopyMessages(sent -> sent.isRowChunk()
                && !sent.reply().getChunk().getRowRanges(0).getStartKey().isEmpty());
        setFullSites("a", "b", "c", "d");
        script.runFor(2 * LEASE_NANOS);
        return deliverChunks;
    }

    private List<ByteString> listStoredKeys(int site) {
        int shardCount = script.cluster.getMembership().getLatestMap().getShardsCount();
        ByteString groupKey = StoreKeys.createGroupKey(Shards.computeShard(GROUP_ID, shardCount), GROUP_ID);
        List<ByteString> keys = new ArrayList<>();
        try (StoreSnapshot snapshot = script.getHardware(site).store.acquireSnapshot()) {
            snapshot.scanRows(
                    groupKey,
                    ByteString.EMPTY,
                    StoreKeys.GROUP_END,
                    false,
                    ReadMode.BLOCKING,
                    (key, _) -> keys.add(key));
        }
        return keys;
    }

    private void setFullSites(String... sites) {
        CommitRequest.Builder commit = createCommit();
        commit.getSetPlacementBuilder().setHomeSite("a").addAllFullSites(List.of(sites));
        executeCommit(commit);
    }

    private CommitRequest.Builder createCommit() {
        return script.testbed.client().createCommit(script.testbed.registry().allocateId());
    }

    private void executeCommit(CommitRequest.Builder commit) {
        script.awaitSuccesses(List.of(script.execute(
                A, script.createRequest(GROUP_ID).setCommit(commit).build())));
    }
}
