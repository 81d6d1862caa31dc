package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.api.Shards;
import io.kopra.api.proto.Consistency;
import io.kopra.api.proto.LostMembers;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.Request;
import io.kopra.core.model.NodeSettings.Timing;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.replica.StoreKeys;
import io.kopra.core.transaction.RowSpace;
import io.kopra.junit.KnownBug;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The open bugs of recoveries and of the scrubber. journal/recovery-limits.md says why each remains. */
class KnownRecoveryScenarioTest {
    private static final Duration SCRUB_INTERVAL =
            Timing.DEFAULT.leaseDuration().multipliedBy(20);
    private static final ByteString CORRUPT_KEY = ByteString.copyFromUtf8("corrupt");

    private final ScriptedCluster script = new ScriptedCluster(
            ScriptedCluster.createTiming(Timing.DEFAULT.replacementDelay(), SCRUB_INTERVAL), List.of(1, 1, 1));
    private final MoveScript moves = new MoveScript(script);

    @Test
    @KnownBug(name = "diverged_rows_are_served", failure = "differs from the rows")
    void corruptRowIsNotServedBeforeTheScrub() {
        corruptLeader();

        assertThat(hasCorruptRow(A)).as("the read of the corrupt row").isFalse();
    }

    @Test
    void scrubberKeepsTheIntactOneOfTwoReplicas() {
        corruptLeader();

        script.runFor(3 * SCRUB_INTERVAL.toNanos());

        assertThat(hasCorruptRow(B)).as("the read of the corrupt row").isFalse();
    }

    @Test
    @KnownBug(name = "recover_ignores_unreachable_replacement", failure = "the refusal of the recovery")
    void replacedNodeRefusesARecoveryWhileItsReplacementIsDown() {
        startCluster();
        Runnable restartReplaced = script.getMachine(A).killProcess();
        script.runFor(2 * LEASE_NANOS);
        moves.replaceNode(A);
        script.runUntil(() -> ShardRecords.findMemberById(moves.getLatestMap(), 1) == null);
        script.cluster.getMachines().subList(1, 4).forEach(machine -> machine.killProcess());
        script.cluster.getNetwork().resetConnections(script.cluster.getMachines());
        restartReplaced.run();
        MembershipChange.Builder recovery = MembershipChange.newBuilder()
                .setDeclareLost(LostMembers.newBuilder().addAllMemberIds(List.of(2, 3)));
        script.runFor(5 * LEASE_NANOS);
        script.changeMembership(A, recovery);
        script.runFor(5 * LEASE_NANOS);

        assertThat(script.changeMembership(A, recovery))
                .as("the refusal of the recovery")
                .isNotNull();
    }

    @Test
    @KnownBug(name = "join_without_former_voter_needs_recover", failure = "the voter of the joining site")
    void joinEndsWithoutTheFormerVoterAndAnotherSource() {
        startCluster();
        Runnable deliverListings =
                script.dropCopyMessages(sent -> sent.request().getJoinEpoch() != 0);
        moves.replaceNode(A);
        script.runUntil(() -> moves.getShard().getJoinsCount() > 0);

        List.of(A, C).forEach(site -> script.getMachine(site).getData().wipeDisks());
        deliverListings.run();
        script.runFor(30 * LEASE_NANOS);

        assertThat(ShardRecords.getVoterId(moves.getShard(), A))
                .as("the voter of the joining site")
                .isPositive();
    }

    private io.kopra.api.proto.Response commitMutation(io.kopra.api.proto.Mutation.Builder mutation) {
        Request.Builder request = script.createWrite(GROUP_ID).toBuilder();
        throw new UnsupportedOperationException(request.toString());
    }

    private void startCluster() {
        script.cluster.startNodes();
        script.runFor(LEASE_NANOS);
        moves.setFullSites("a", "b");
        script.commitWrite(A);
        script.runFor(LEASE_NANOS);
    }

    private void corruptLeader() {
        startCluster();
        int shard = Shards.computeShard(GROUP_ID, moves.getLatestMap().getShardsCount());
        script.getHardware(A)
                .store
                .putRow(
                        StoreKeys.createGroupKey(shard, GROUP_ID).concat(RowSpace.USER.encodeKey(CORRUPT_KEY)),
                        CORRUPT_KEY);
        script.testbed.checker().recordAlteredRows(script.getMachine(A), GROUP_ID);
        // The store takes the row with its next batch.
        script.commitWrite(A);
        script.runFor(LEASE_NANOS / 2);
    }

    private boolean hasCorruptRow(int site) {
        Request.Builder read = script.createRequest(GROUP_ID);
        read.getReadBuilder()
                .setConsistency(Consistency.SNAPSHOT)
                .addQueriesBuilder()
                .setGet(CORRUPT_KEY);
        return script.submit(site, read.build()).awaitResponse().getResults(0).hasValue();
    }
}
