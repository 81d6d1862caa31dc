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

    private static final ByteString KEY = ByteString.copyFromUtf8("key");

    private static ByteString addChecksum(String text) {
        ByteString value = ByteString.copyFromUtf8(text);
        return value.concat(com.google.protobuf.UnsafeByteOperations.unsafeWrap(com.google.common.hash.Hashing.crc32c().hashBytes(KEY.concat(value).toByteArray()).asBytes()));
    }

    private io.kopra.api.proto.CommitRequest.Builder createCommit() {
        return script.testbed.client().createCommit(script.testbed.registry().allocateId());
    }

    private void putValue(ByteString value) {
        var commit = createCommit();
        commit.getWritesBuilder().addMutationsBuilder().getPutBuilder().setKey(KEY).setValue(value);
        script.awaitSuccesses(List.of(script.execute(A, script.createRequest(GROUP_ID).setCommit(commit).build())));
        script.runFor(LEASE_NANOS / 2);
    }

    private void corruptValue(ByteString value) {
        int shard = Shards.computeShard(GROUP_ID, moves.getLatestMap().getShardsCount());
        script.getHardware(A).store.putRow(StoreKeys.createGroupKey(shard, GROUP_ID).concat(RowSpace.USER.encodeKey(KEY)), value);
        script.testbed.checker().recordAlteredRows(script.getMachine(A), GROUP_ID);
        script.commitWrite(A);
        script.runFor(LEASE_NANOS / 2);
    }

    private String readValue(int site) {
        Request.Builder read = script.createRequest(GROUP_ID);
        read.getReadBuilder().setConsistency(Consistency.SNAPSHOT).addQueriesBuilder().setGet(KEY);
        ByteString stored = script.submit(site, read.build()).awaitResponse().getResults(0).getValue();
        String text = stored.substring(0, Math.max(0, stored.size() - 4)).toStringUtf8();
        return addChecksum(text).equals(stored) ? "accepted " + text : "refused";
    }

    @org.junit.jupiter.params.ParameterizedTest
    @org.junit.jupiter.params.provider.ValueSource(strings = {"changed", "earlier", "overwritten"})
    void probeChecksums(String kind) {
        startCluster();
        putValue(addChecksum("old"));
        putValue(addChecksum("new"));
        corruptValue(kind.equals("earlier") ? addChecksum("old") : ByteString.copyFromUtf8("naw").concat(addChecksum("new").substring(3)));
        System.out.println("RESULT " + kind + " read=" + readValue(A));
        if (kind.equals("overwritten")) {
            putValue(addChecksum("last"));
            script.runFor(3 * SCRUB_INTERVAL.toNanos());
            System.out.println("RESULT scrubbed equal replicas");
            corruptValue(addChecksum("wrong"));
        }
        script.runFor(3 * SCRUB_INTERVAL.toNanos());
        System.out.println("RESULT " + kind + " after scrub at B=" + readValue(B));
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
