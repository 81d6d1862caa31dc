package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.D;
import static io.kopra.testkit.simulation.ScriptedCluster.E;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static io.kopra.testkit.simulation.ScriptedCluster.ROUND_TRIP_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.ReplicaStatus;
import io.kopra.api.proto.SetPlacement;
import io.kopra.core.model.Ballots;
import io.kopra.core.proto.Ballot;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.NodeMessage;
import io.kopra.core.wire.Accept;
import io.kopra.testkit.simulation.ScriptedCluster.PendingResponse;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Schedules in which a leader stops, and later resumes its round with no {@code Prepare} or must not. */
class RestartScenarioTest {
    private final ScriptedCluster script = ScriptedCluster.startWithGroup();

    /** Only the witness E has changed the group since D's cursors, so the full sites omit it from their first listings. */
    @Test
    void rebootedNodeWithoutRowsStartsIfOnlyAWitnessListsTheGroup() {
        Runnable restartWitness = script.getMachine(E).killProcess();
        Runnable deliverChunks = script.dropCopyMessages(sent -> sent.isRowChunk());
        SetPlacement.Builder placement =
                SetPlacement.newBuilder().setHomeSite("a").addAllFullSites(List.of("a", "b", "c", "d"));
        script.awaitSuccesses(List.of(script.execute(
                A,
                script.createRequest(GROUP_ID)
                        .setCommit(script.testbed
                                .client()
                                .createCommit(script.testbed.registry().allocateId())
                                .setSetPlacement(placement))
                        .build())));
        script.runFor(5 * LEASE_NANOS);
        script.commitWrites(A, List.of("other"), 1);
        script.runFor(10 * LEASE_NANOS);
        Runnable restartD = script.getMachine(D).cutPower();
        restartWitness.run();
        script.runFor(5 * LEASE_NANOS);

        restartD.run();
        script.runFor(5 * LEASE_NANOS);

        assertThat(script.getMachine(D).hasSyncWatermark())
                .as("D has verified its disk")
                .isTrue();
        deliverChunks.run();
        script.auditCluster();
    }

    /** After a rollback, a leader may repeat a ballot in which a survivor has marked lost entries. The rule stands in for that. */
    @ParameterizedTest
    @ValueSource(ints = {A, B})
    void leaderEndsABallotThatHasAMarkBeyondItsLog(int markedSite) {
        script.commitWrite(A);
        Ballot ballot = script.sentMessages.stream()
                .filter(sent -> sent.isAccept() && sent.body().groupId().equals(GROUP_ID))
                .map(sent -> ((Accept) sent.body()).ballot())
                .toList()
                .getLast();
        Runnable removeRule = script.addRule(transmission -> {
            Frame.Builder frame = transmission.getFrame().toBuilder();
            for (NodeMessage.Builder message : frame.getNodeMessagesBuilderList()) {
                if (message.hasLeaseReply() && transmission.getReceiver().getSite() == markedSite) {
                    message.getLeaseReplyBuilder()
                            .getChangesBuilder()
                            .addChangesBuilder()
                            .setGroupId(GROUP_ID)
                            .setMark(Ballots.createMark(ballot, 10));
                }
            }
            transmission.replaceFrame(frame.build());
        });
        script.runFor(LEASE_NANOS);
        removeRule.run();

        script.auditCluster();
    }

    @Test
    void writesWithoutPrepareAfterEachRestart() {
        for (int restartIndex = 0; restartIndex < 2; restartIndex++) {
            script.getMachine(A).cutPower().run();
            script.runFor(2 * LEASE_NANOS);
            script.sentMessages.clear();
            assertThat(script.commitWrite(A)).isEqualTo(2 + restartIndex);
            assertThat(script.sentMessages).noneMatch(sent -> sent.message().hasPrepare());
            script.runFor(LEASE_NANOS);
        }
        script.auditCluster();
    }

    @Test
    void commitsWithoutLeaseWaitDuringAndAfterAPlannedStop() {
        script.createGroups(List.of("idle"));
        AtomicBoolean hasResigned = new AtomicBoolean();
        script.getMachine(A).runOnNode(node -> node.resignLeadership(() -> hasResigned.set(true)));
        script.runFor(ROUND_TRIP_NANOS);
        assertThat(script.commitWrites(B, List.of(GROUP_ID), 1)).isLessThan(4 * ROUND_TRIP_NANOS);
        script.runUntil(hasResigned::get);
        Runnable restart = script.getMachine(A).killProcess();
        assertThat(script.commitWrites(B, List.of(GROUP_ID, "idle"), 1)).isLessThan(4 * ROUND_TRIP_NANOS);
        restart.run();
        script.auditCluster();
    }

    @Test
    void preparesIfItsGrantsComeFromTheFirstRelease() {
        script.addRule(transmission -> {
            Frame.Builder frame = transmission.getFrame().toBuilder();
            frame.getNodeMessagesBuilderList().stream()
                    .filter(message -> message.hasLeaseReply())
                    .forEach(message -> message.getLeaseReplyBuilder().clearHasFencedEarlierIncarnations());
            transmission.replaceFrame(frame.build());
        });
        script.getMachine(A).cutPower().run();
        script.runFor(2 * LEASE_NANOS);
        script.sentMessages.clear();
        script.commitWrite(A);
        assertThat(script.sentMessages).anyMatch(sent -> sent.message().hasPrepare());
        script.auditCluster();
    }

    /** With grants, the mark forces a {@code Prepare}. Without, the leader has no mark, and must not trust that. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void adoptsEntryThatOnlyTheOtherVotersSynced(boolean receivesGrants) {
        Runnable restart = loseLeaderBeforeItsSync();
        Runnable allowRepair = script.dropMessages(sent -> sent.message().hasFetch());
        Runnable allowGrants = dropGrants(receivesGrants ? List.of() : List.of(B, C, D, E));
        restart.run();
        script.runFor(LEASE_NANOS * 2 / 5);
        assertThat(script.commitWrite(A)).isEqualTo(3);
        allowRepair.run();
        allowGrants.run();
        script.auditCluster();
    }

    /** D and E hold the entry, and B's sync will make a majority. Until then, a grant from B would not list it. */
    @Test
    void adoptsEntryThatAGrantorSyncsOnlyAfterTheRestart() {
        Runnable resumeSync = script.getHardware(B).hungSync.addHold();
        Runnable allowAccepts = script.dropMessages(sent -> sent.receiverSite() == C);
        Runnable restart = loseLeaderBeforeItsSync();
        allowAccepts.run();
        Runnable allowRepair = script.dropMessages(sent -> sent.message().hasFetch());
        Runnable allowGrants = dropGrants(List.of(D, E));
        restart.run();
        script.runFor(LEASE_NANOS * 2 / 5);
        PendingResponse write = script.execute(A, script.createWrite(GROUP_ID));
        resumeSync.run();
        assertThat(script.awaitSuccesses(List.of(write)).getFirst().getPosition())
                .isEqualTo(3);
        allowRepair.run();
        allowGrants.run();
        script.auditCluster();
    }

    /** No majority has promised the ballot, so the previous leader may still choose entries. */
    @Test
    void doesNotResumeTheRoundOfAnUnfinishedElection() {
        script.dropTakeovers();
        script.makeReader(GROUP_ID, C);
        script.getMachine(A).cutPower();
        Runnable allowPrepares = script.dropMessages(sent -> sent.message().hasPrepare());
        script.runFor(LEASE_NANOS);
        script.submit(C, script.createWrite(GROUP_ID));
        script.runFor(2 * ROUND_TRIP_NANOS);
        assertThat(script.getCounter(C, "elections")).isOne();
        allowPrepares.run();

        assertWriteNeedsPrepareAfterRestartOfC();
    }

    /** The grants of a site that is not a reader do not list what its earlier incarnation proposed. */
    @Test
    void doesNotResumeTheRoundOfAGroupThatItDoesNotRead() {
        script.dropTakeovers();
        script.dropMessages(sent -> sent.receiverSite() == A);
        script.submit(A, script.createWrite(GROUP_ID));
        script.runFor(ROUND_TRIP_NANOS);
        script.getMachine(A).cutPower();
        script.runFor(4 * LEASE_NANOS);
        ReplicaStatus replica = script.describeReplica(GROUP_ID, C);
        assertThat(replica.getIsLeader()).isTrue();
        assertThat(replica.getReaderSitesList()).containsExactly("a");

        assertWriteNeedsPrepareAfterRestartOfC();
    }

    /** C is the full site nearest to A, and so its successor. */
    private void assertWriteNeedsPrepareAfterRestartOfC() {
        script.getMachine(C).cutPower().run();
        script.runFor(2 * LEASE_NANOS);
        script.sentMessages.clear();
        script.commitWrite(C);
        assertThat(script.sentMessages)
                .anyMatch(sent -> sent.senderSite() == C && sent.message().hasPrepare());
    }

    /** Drops the lease replies from {@code grantorSites} to A. */
    private Runnable dropGrants(List<Integer> grantorSites) {
        return script.addRule(transmission -> {
            if (grantorSites.contains(transmission.getSender().getSite())
                    && transmission.getReceiver().getSite() == A) {
                transmission.dropNodeMessages(NodeMessage.KindCase.LEASE_REPLY);
            }
        });
    }

    /** Sends position 2 to every voter, and kills A before its own sync. Returns the restart. */
    private Runnable loseLeaderBeforeItsSync() {
        script.sentMessages.clear();
        Runnable resumeSync = script.getHardware(A).hungSync.addHold();
        // A batch behind an unfinished sync is not even written, so the kill certainly drops it.
        script.submit(A, script.createWrite("other"));
        script.runFor(ROUND_TRIP_NANOS / 10);
        script.submit(A, script.createWrite(GROUP_ID));
        script.runUntil(
                () -> script.sentMessages.stream().anyMatch(sent -> sent.receiverSite() == E && sent.isAccept()));
        script.runFor(ROUND_TRIP_NANOS / 10);
        Runnable restart = script.getMachine(A).killProcess();
        resumeSync.run();
        return restart;
    }
}
