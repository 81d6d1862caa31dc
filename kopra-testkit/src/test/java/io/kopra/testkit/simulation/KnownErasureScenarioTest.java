package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.DeleteGroup;
import io.kopra.api.proto.MembershipChange;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.Table;
import io.kopra.core.erasure.ErasureSweeper;
import io.kopra.core.model.NodeSettings.Timing;
import io.kopra.core.replica.StoreKeys;
import io.kopra.junit.KnownBug;
import io.kopra.testkit.simulation.cluster.ClusterSettings;
import io.kopra.testkit.simulation.cluster.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The open bugs that keep a deleted group's data. */
class KnownErasureScenarioTest {
    /** If C could be promoted, the entries would be gone after this time. */
    @Test
    @KnownBug(name = "outage_delays_erasure", failure = "the stable position of the deleted group")
    void deletedGroupsEntriesAreDroppedAlthoughNoWitnessCanBePromoted() {
        ScriptedCluster script =
                new ScriptedCluster(Timing.DEFAULT, new ClusterSettings.Topology(List.of(1, 1, 1), 1 << C, 1), 1 << 20);
        script.cluster.startNodes();
        script.runFor(LEASE_NANOS);
        script.commitWrite(A);
        Runnable _ = script.getMachine(B).killProcess();
        script.commitWrite(A);
        long position = deleteGroup(script);

        script.runFor(Timing.DEFAULT
                        .promotionDelay()
                        .plus(ErasureSweeper.SWEEP_INTERVAL)
                        .toNanos()
                + 10 * LEASE_NANOS);

        assertThat(script.describeReplica(GROUP_ID, C).getStablePosition())
                .as("the stable position of the deleted group")
                .isGreaterThanOrEqualTo(position);
    }

    @Test
    @KnownBug(name = "saved_copy_keeps_deleted_group", failure = "the saved pages after seven days")
    void savedCopyOfAMovedShardIsErasedAfterItsGroupsDeletion() {
        ForkedCluster forked = new ForkedCluster(3);
        ScriptedCluster script = forked.script;
        forked.commitPlacement(GROUP_ID, A, List.of(A, B));
        script.runFor(LEASE_NANOS);
        forked.forkCluster(() -> commitWrites(forked, A, 3), () -> commitWrites(forked, B, 1))
                .run();
        script.runFor(5 * LEASE_NANOS);
        script.awaitSettledMembers();
        script.runFor(20 * LEASE_NANOS);
        assertThat(listSavedPageKeys(script.getMachine(B))).isNotEmpty();
        MoveScript moves = new MoveScript(script);
        moves.commitChange(MembershipChange.newBuilder()
                .setAdd(script.cluster.addMachine(B).createMember()));
        script.awaitSettledMembers();
        moves.commitChange(
                MembershipChange.newBuilder().setDrain(script.getMachine(B).getName()));
        script.awaitSettledMembers();
        deleteGroup(script);
        script.runFor(LEASE_NANOS);

        script.getHardware(B).clock.stepWallClock(Duration.ofDays(7).toMillis());
        script.runFor(5 * LEASE_NANOS);

        assertThat(listSavedPageKeys(script.getMachine(B)))
                .as("the saved pages after seven days")
                .isEmpty();
    }

    private static void commitWrites(ForkedCluster forked, int site, int writeCount) {
        IntStream.range(0, writeCount).forEach(_ -> forked.commitWrite(GROUP_ID, site));
        forked.script.runFor(LEASE_NANOS);
    }

    private static List<ByteString> listSavedPageKeys(Machine machine) {
        List<ByteString> keys = new ArrayList<>();
        try (StoreSnapshot snapshot = machine.getHardware().store.acquireSnapshot()) {
            snapshot.scanRange(
                    Table.METADATA,
                    StoreKeys.SAVED_PAGES,
                    StoreKeys.SAVED_PAGES.concat(StoreKeys.GROUP_END),
                    false,
                    (key, _) -> keys.add(key));
        }
        return keys;
    }

    private static long deleteGroup(ScriptedCluster script) {
        CommitRequest.Builder commit = script.testbed
                .client()
                .createCommit(script.testbed.registry().allocateId())
                .setDeleteGroup(DeleteGroup.getDefaultInstance());
        return script.awaitSuccesses(List.of(script.execute(
                        A, script.createRequest(GROUP_ID).setCommit(commit).build())))
                .getFirst()
                .getPosition();
    }
}
