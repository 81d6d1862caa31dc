package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.NodeMessage;
import io.kopra.core.proto.TermTable;
import io.kopra.core.proto.WalBatch;
import io.kopra.core.replica.StoreKeys;
import io.kopra.testkit.simulation.cluster.ClusterObserver;
import io.kopra.testkit.simulation.cluster.Machine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a resync reads, and what it leaves in the lease messages. */
class RebootCostScenarioTest {
    private final ScriptedCluster script = ScriptedCluster.startWithGroup();

    @Test
    void rebootedClusterScansNoHeaderOfAnIdleGroup() {
        int idleGroupCount = 500;
        script.createGroups(ScriptedCluster.listGroupIds(idleGroupCount));
        script.runFor(2 * LEASE_NANOS);
        script.commitWrite(A);
        script.createGroups(List.of("listed to every voter"));
        script.commitWrite(A);
        long scanCount = countFullScans();

        script.cluster.getMachines().forEach(machine -> machine.cutPower().run());

        assertThat(script.readCount(GROUP_ID, A)).isEqualTo(2);
        assertThat(script.getCounter(A, "copied_groups")).isBetween(1L, 3L);
        assertThat(countFullScans() - scanCount).isZero();
    }

    @Test
    void resyncMergesTheTermsThatAnInterruptedOneHasLeft() {
        TermTable.Builder fragmented = TermTable.newBuilder();
        for (int shard = 0; shard < 4; shard++) {
            fragmented
                    .addRangesBuilder()
                    .setFirstShard(shard)
                    .setShardCount(1)
                    .addAllTerms(List.of(shard % 2 == 0 ? 16 : 8, 0, 0, 0, 0));
        }
        Runnable removeRule = script.addRule(transmission -> {
            Frame.Builder frame = transmission.getFrame().toBuilder();
            frame.getNodeMessagesBuilderList().stream()
                    .filter(NodeMessage.Builder::hasLeaseRequest)
                    .forEach(message -> message.getLeaseRequestBuilder().setTerms(fragmented));
            transmission.replaceFrame(frame.build());
        });
        script.runFor(LEASE_NANOS);
        removeRule.run();
        List<Integer> rangeCounts = new ArrayList<>();
        script.addRule(transmission -> transmission.getFrame().getNodeMessagesList().stream()
                .filter(NodeMessage::hasLeaseReply)
                .forEach(message ->
                        rangeCounts.add(message.getLeaseReply().getTerms().getRangesCount())));
        script.runFor(LEASE_NANOS);

        script.getMachine(A).cutPower().run();
        script.runFor(2 * LEASE_NANOS);

        assertThat(rangeCounts).startsWith(4).endsWith(1);
    }

    /** Every listing carries the source's table, and a resync has 512 listings of each source in flight. */
    @Test
    void resyncDoesNotFragmentTheTermsWhileItRuns() {
        Runnable heal = script.isolateSites(A);
        script.runFor(3 * LEASE_NANOS);
        heal.run();
        script.runFor(5 * LEASE_NANOS);
        script.commitWrite(A);
        List<Integer> rangeCounts = new ArrayList<>();
        script.cluster.addObserver(new ClusterObserver() {
            @Override
            public void onBatchDurable(Machine machine, long sequence, WalBatch records) {
                records.getMetadataWritesList().stream()
                        .filter(write -> write.getKey().equals(StoreKeys.SHARD_TERMS))
                        .map(write -> StoredMessages.parseMessage(TermTable.parser(), write.getValue()))
                        .forEach(table -> rangeCounts.add(table.getRangesCount()));
            }
        });

        script.cluster.getMachines().forEach(machine -> machine.cutPower().run());
        script.runFor(2 * LEASE_NANOS);

        assertThat(rangeCounts).containsOnly(1);
    }

    private long countFullScans() {
        return script.cluster.getMachines().stream()
                .mapToLong(machine -> script.getCounter(machine.getSite(), "resync_scans"))
                .sum();
    }
}
