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
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.DeleteGroup;
import io.kopra.api.proto.MembershipChange;
import io.kopra.core.membership.ShardMaps;
import io.kopra.core.proto.Call;
import io.kopra.junit.KnownBug;
import io.kopra.testkit.simulation.cluster.Machine;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each remedy for a full disk works while the disk is full. */
class FullDiskScenarioTest {
    private final ScriptedCluster script = ScriptedCluster.startWithGroup();

    @Test
    void servesReadsAndDeletesAfterAPowerLoss() {
        script.commitWrite(A);
        fillDisks(A, B, C, D, E);
        script.cluster.getMachines().stream().map(Machine::cutPower).toList().forEach(Runnable::run);

        assertThat(script.readCount(GROUP_ID, A)).isEqualTo(1);
        deleteGroup();
    }

    @ParameterizedTest
    @ValueSource(strings = {"current", "lagging", "restarted"})
    void deletionReachesTheOnlyFullDisk(String condition) {
        script.commitWrite(A);
        fillDisks(C);
        if (!condition.equals("current")) {
            script.commitWrites(A, List.of(GROUP_ID), 20);
        }
        Runnable restart = condition.equals("restarted") ? script.getMachine(C).killProcess() : () -> {};

        deleteGroup();
        script.runFor(2 * LEASE_NANOS);
        restart.run();
        script.runFor(5 * LEASE_NANOS);

        assertThat(getCommitPosition(C)).isEqualTo(getCommitPosition(A));
    }

    @Test
    void fullDiskTakesNoPutsAfterADeletion() {
        script.commitWrite(A);
        fillDisks(C);
        deleteGroup();
        long deletionPosition = getCommitPosition(A);

        script.commitWrites(A, List.of(GROUP_ID), 5);
        script.runFor(5 * LEASE_NANOS);

        assertThat(getCommitPosition(C)).isEqualTo(deletionPosition);
    }

    @Test
    @KnownBug(name = "row_deletes_wait_behind_missed_puts", failure = "the commit position on the full disk")
    void rowDeleteReachesAFullDiskThatHasMissedAPut() {
        script.commitWrites(A, List.of(GROUP_ID), 20);
        fillDisks(C);
        script.commitWrite(A);
        CommitRequest.Builder commit = createCommit();
        // The simulator's model permits no other row changes than its actions, so this key has no row.
        commit.getWritesBuilder().addMutationsBuilder().setDelete(ByteString.copyFromUtf8("absent"));

        Call.Builder call = Call.newBuilder();
        call.setRequest(script.createRequest(GROUP_ID).setTimeoutMillis(100).setCommit(commit));
        // The model also accepts no acknowledgement of such a commit, so the call times out before it commits.
        Runnable deliverAccepts = script.dropMessages(ScriptedCluster.SentMessage::isAccept);
        assertThat(script.getMachine(A).submitCall(call.build(), _ -> {})).isTrue();
        script.runFor(LEASE_NANOS / 2);
        deliverAccepts.run();
        script.runFor(5 * LEASE_NANOS);
        assertThat(getCommitPosition(A)).isEqualTo(23);

        assertThat(getCommitPosition(C))
                .as("the commit position on the full disk")
                .isEqualTo(getCommitPosition(A));
    }

    @Test
    void demotionDropsTheRowsOnAFullDisk() {
        fillDisks(C);
        script.commitWrites(A, List.of(GROUP_ID), 20);
        CommitRequest.Builder commit = createCommit();
        commit.getSetPlacementBuilder().setHomeSite("a").addAllFullSites(List.of("a", "b", "d"));

        executeCommit(commit);
        script.runFor(8 * LEASE_NANOS);

        assertThat(script.describeReplica(GROUP_ID, C).getHasRows()).isFalse();
    }

    @Test
    void addsANodeWhileAMajorityIsFull() {
        script.commitWrite(A);
        fillDisks(A, B, C);

        addNode();
        script.awaitSettledMembers();

        assertThat(script.getCounter(A, "dropped_shards")).isPositive();
    }

    @Test
    void postponesAMoveThatWouldLeaveNoWritableMajority() {
        List<Runnable> releases = fillDisks(D, E);

        addNode();
        for (int step = 0; step < 100; step++) {
            assertThat(script.cluster.getMembership().getLatestMap().getShardsList())
                    .allMatch(shard -> shard.getJoinsCount() == 0);
            script.runFor(LEASE_NANOS / 10);
        }

        assertThat(ShardMaps.isSettled(script.cluster.getMembership().getLatestMap()))
                .isFalse();
        releases.forEach(Runnable::run);
        script.awaitSettledMembers();
        script.auditCluster();
    }

    private void addNode() {
        Machine added = script.cluster.addMachine(A);
        assertThat(script.changeMembership(A, MembershipChange.newBuilder().setAdd(added.createMember())))
                .isNull();
    }

    private List<Runnable> fillDisks(Integer... sites) {
        script.runFor(LEASE_NANOS);
        List<Runnable> releases = Stream.of(sites)
                .map(site -> script.getHardware(site).fullDisk.addHold())
                .toList();
        script.runFor(LEASE_NANOS);
        return releases;
    }

    private long getCommitPosition(int site) {
        return script.describeReplica(GROUP_ID, site).getCommitPosition();
    }

    private void deleteGroup() {
        executeCommit(createCommit().setDeleteGroup(DeleteGroup.getDefaultInstance()));
    }

    private CommitRequest.Builder createCommit() {
        return script.testbed.client().createCommit(script.testbed.registry().allocateId());
    }

    private void executeCommit(CommitRequest.Builder commit) {
        script.awaitSuccesses(List.of(script.execute(
                A, script.createRequest(GROUP_ID).setCommit(commit).build())));
    }
}
