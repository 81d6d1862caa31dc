package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.E;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.SavedCopy;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.NodeMessage;
import io.kopra.junit.KnownBug;
import io.kopra.testkit.simulation.cluster.MachineData;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Forks whose logs differ in length and record the same outages. B's outage precedes the snapshot. B then leads the second side
 * and gets only the heartbeats of the first, which prolongs the time in which a leader has not noticed an outage.
 */
class UnequalForkScenarioTest {
    private ForkedCluster forked = new ForkedCluster(3);
    private ScriptedCluster script = forked.script;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void witnessSavesItsEntriesBeforeItTrimsOrSkipsThem(boolean isWrittenAgain) {
        forkGroup(List.of(B, C), 1, () -> commitWrites(B, 3)).run();
        if (isWrittenAgain) {
            commitWrites(B, 1);
        }

        assertLostCommitsAreSaved(SavedCopy.Cause.UNVERIFIED_HISTORY);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fullReplicaSavesItsRowsBeforeItSkips(boolean cutsPower) {
        Runnable heal = forkAndDemoteShorterSide();
        if (cutsPower) {
            script.getMachine(A).cutPower().run();
        }
        heal.run();

        assertLostCommitsAreSaved(SavedCopy.Cause.UNVERIFIED_HISTORY);
    }

    @Test
    void shorterSideIsSavedAlthoughItsShardHasANewGeneration() {
        Runnable heal = forkGroup(List.of(B, C), 1, () -> commitWrites(B, 3));
        assertThat(script.changeMembership(B, MembershipChange.newBuilder().setDeclareRollback(true)))
                .isNull();
        heal.run();

        assertLostCommitsAreSaved(SavedCopy.Cause.UNVERIFIED_HISTORY);
    }

    @Test
    void shorterSideIsSavedAlthoughItsNodeReachesTheGroupLate() {
        Runnable heal = forkGroup(List.of(B, C), 1, () -> commitWrites(B, 3));
        Runnable healGroup = script.dropMessages(
                sent -> sent.body().groupId().equals(GROUP_ID) && (sent.senderSite() == A || sent.receiverSite() == A));
        heal.run();
        script.runFor(5 * LEASE_NANOS);
        script.awaitSettledMembers();
        script.runFor(310 * LEASE_NANOS);

        healGroup.run();
        commitWrites(B, 1);

        assertLostCommitsAreSaved(SavedCopy.Cause.UNVERIFIED_HISTORY);
    }

    /** D proves the rollback of C, and B, D and E rebuild it while A is down. */
    @Test
    void shorterSideIsSavedAlthoughItsNodeHasMissedTheRebuild() {
        forked = new ForkedCluster(5);
        script = forked.script;
        Runnable heal = forkGroup(List.of(B, C, E), 1, () -> commitWrites(B, 3));
        Runnable restart = script.getMachine(A).killProcess();
        heal.run();
        script.runUntil(() -> script.getMachine(C).getData().getMemberId() > 5);
        script.runFor(15 * LEASE_NANOS);
        List<SavedCopy> earlierCopies = forked.listReportedCopies();

        restart.run();
        script.runFor(10 * LEASE_NANOS);

        assertThat(forked.listCopies(script.getMachine(A)))
                .filteredOn(copy -> !earlierCopies.contains(copy))
                .extracting(SavedCopy::getCause)
                .containsExactly(SavedCopy.Cause.UNVERIFIED_HISTORY);
    }

    @Test
    void shorterSideIsSavedAlthoughItsDiskIsFull() {
        Runnable heal = forkGroup(List.of(B, C), 1, () -> commitWrites(B, 3));
        Runnable freeDisk = script.getHardware(A).fullDisk.addHold();
        heal.run();
        script.runFor(20 * LEASE_NANOS);

        freeDisk.run();

        assertLostCommitsAreSaved(SavedCopy.Cause.UNVERIFIED_HISTORY);
    }

    @Test
    void shorterSideIsSavedAlthoughItsDiskFillsDuringTheSave() {
        forkAndDemoteShorterSide().run();
        Runnable resumeWorkers = suspendSaveAfterSkip();
        Runnable freeDisk = script.getHardware(A).fullDisk.addHold();
        resumeWorkers.run();
        script.runFor(20 * LEASE_NANOS);

        freeDisk.run();

        assertLostCommitsAreSaved(SavedCopy.Cause.UNVERIFIED_HISTORY);
    }

    @Test
    void saveOfAFullDiskRestartsAfterAReceiptTimeout() {
        Runnable heal = forkAndDemoteShorterSide();
        List<Runnable> freeDisks = List.of(
                script.getHardware(A).fullDisk.addHold(),
                script.getHardware(B).fullDisk.addHold());
        heal.run();
        script.runUntil(() -> script.getCounter(A, "skips") > 0);
        script.runFor(4 * LEASE_NANOS);

        freeDisks.getLast().run();
        script.runFor(20 * LEASE_NANOS);
        freeDisks.getFirst().run();

        assertLostCommitsAreSaved(SavedCopy.Cause.UNVERIFIED_HISTORY);
    }

    @Test
    void shorterSideIsSavedAlthoughItsNodeCrashesAfterTheSkip() {
        forkAndDemoteShorterSide().run();
        Runnable resumeWorkers = suspendSaveAfterSkip();

        Runnable restart = script.getMachine(A).killProcess();
        resumeWorkers.run();
        restart.run();

        assertLostCommitsAreSaved(SavedCopy.Cause.UNVERIFIED_HISTORY);
    }

    @Test
    void shorterSideIsSavedAlthoughItsNodeRestartsAfterTheRebuild() {
        Runnable heal = forkGroup(List.of(B, C), 1, () -> commitWrites(B, 3));
        Runnable healGroup = script.dropMessages(
                sent -> sent.body().groupId().equals(GROUP_ID) && (sent.senderSite() == A || sent.receiverSite() == A));
        heal.run();
        script.runFor(5 * LEASE_NANOS);
        script.awaitSettledMembers();
        script.getMachine(A).killProcess().run();
        script.runFor(10 * LEASE_NANOS);

        healGroup.run();
        commitWrites(B, 1);

        assertLostCommitsAreSaved(SavedCopy.Cause.UNVERIFIED_HISTORY);
    }

    @Test
    void outageThatFollowsTheShorterLogShowsTheFork() {
        Runnable heal = forkGroup(List.of(B, C), 3, () -> {
            while (script.describeReplica(GROUP_ID, B).getCommitPosition()
                    < script.describeReplica(GROUP_ID, A).getCommitPosition()) {
                commitWrites(B, 1);
            }
        });
        Runnable reconnect = script.isolateSites(A);
        script.runFor(LEASE_NANOS);
        commitWrites(B, 1);
        reconnect.run();
        heal.run();

        assertLostCommitsAreSaved(SavedCopy.Cause.FORK);
    }

    /** The check {@code mixed histories} fails if C applies the longer log to the rows of the shorter one. */
    @ParameterizedTest
    @CsvSource({"1, 4", "4, 1"})
    void rebuiltVoterCopiesOnlyOneSide(int firstCount, int secondCount) {
        Runnable heal = forkGroup(List.of(B, A, C), firstCount, () -> commitWrites(B, secondCount));
        Runnable healGroup = script.dropMessages(sent -> sent.body().groupId().equals(GROUP_ID));
        heal.run();
        script.runFor(5 * LEASE_NANOS);
        script.awaitSettledMembers();
        healGroup.run();

        assertLostCommitsAreSaved(SavedCopy.Cause.FORK);
    }

    @Test
    void promotedWitnessTakesNoRowsFromTheOtherSide() {
        forked = new ForkedCluster(5);
        script = forked.script;
        Runnable healChunks = script.dropCopyMessages(
                sent -> sent.isRowChunk() && sent.sender().getSite() != A);
        Runnable heal = forkGroup(List.of(B, A, C), 3, () -> {
            forked.commitPlacement(GROUP_ID, B, List.of(B, A, C, E));
            script.runFor(5 * LEASE_NANOS);
            commitWrites(B, 4);
        });
        Runnable healGroup = script.dropMessages(sent -> sent.body().groupId().equals(GROUP_ID));
        script.sentCopyMessages.clear();
        heal.run();
        script.runUntil(() -> script.sentCopyMessages.stream()
                .anyMatch(sent -> sent.isRowChunk() && sent.sender().getSite() == A));
        script.runFor(LEASE_NANOS);

        assertThat(script.describeReplica(GROUP_ID, E).getHasRows()).isFalse();
        healChunks.run();
        healGroup.run();
        assertLostCommitsAreSaved(SavedCopy.Cause.FORK);
    }

    /** A holds the shorter side as rows, and is a witness of the longer one. Returns the action that reconnects the sides. */
    private Runnable forkAndDemoteShorterSide() {
        return forkGroup(List.of(B, A, C), 1, () -> {
            forked.commitPlacement(GROUP_ID, B, List.of(B, C));
            commitWrites(B, 2);
        });
    }

    /** Runs until A's skip is durable, while no worker reads its rows. Returns the action that resumes the workers. */
    private Runnable suspendSaveAfterSkip() {
        long skipCount = script.getCounter(A, "skips");
        script.runUntil(() -> script.getCounter(A, "skips") > skipCount);
        Runnable resumeWorkers = script.getHardware(A).hungWorkers.addHold();
        script.runFor(LEASE_NANOS / 4);
        return resumeWorkers;
    }

    /** Returns the action that reconnects the sides. */
    private Runnable forkGroup(List<Integer> fullSites, int firstCount, Runnable secondWrites) {
        forked.commitPlacement(GROUP_ID, B, fullSites);
        script.runFor(LEASE_NANOS);
        List<Runnable> restarts = forked.secondSites.stream()
                .map(site -> script.getMachine(site).killProcess())
                .toList();
        script.runFor(2 * LEASE_NANOS);
        commitWrites(A, 5);
        MachineData data = script.getMachine(C).getData();
        MachineData.Snapshot snapshot = data.createSnapshot();
        commitWrites(A, firstCount);
        Runnable heal = script.addRule(transmission -> {
            Frame frame = transmission.getFrame();
            int senderSite = frame.getSenderMemberId() - 1;
            int receiverSite = frame.getReceiverMemberId() == 0
                    ? transmission.getReceiver().getSite()
                    : frame.getReceiverMemberId() - 1;
            if (forked.firstSites.contains(senderSite) != forked.firstSites.contains(receiverSite)) {
                transmission.dropGroupMessages(_ -> true);
                transmission.replaceFrame(transmission.getFrame().toBuilder()
                        .clearNodeMessages()
                        .addAllNodeMessages(frame.getNodeMessagesList().stream()
                                .filter(message ->
                                        message.hasHeartbeat() || message.hasHeartbeatReply() || message.hasHandshake())
                                .map(UnequalForkScenarioTest::clearHealth)
                                .toList())
                        .build());
                if (senderSite == C || receiverSite == C) {
                    transmission.dropFrame();
                }
            }
        });
        data.restoreSnapshot(snapshot).run();
        script.cluster.getNetwork().resetConnections(script.cluster.getMachines());
        restarts.forEach(Runnable::run);
        script.runFor(20 * LEASE_NANOS);
        secondWrites.run();
        // Each of the first sites notices that it has no majority.
        List<Runnable> reconnects =
                forked.firstSites.stream().map(script::isolateSites).toList();
        script.runFor(LEASE_NANOS);
        reconnects.forEach(Runnable::run);
        return heal;
    }

    /** No node then chooses the sender as a leader. */
    private static NodeMessage clearHealth(NodeMessage message) {
        return message.hasHeartbeat()
                ? message.toBuilder()
                        .setHeartbeat(message.getHeartbeat().toBuilder().clearIsHealthy())
                        .build()
                : message;
    }

    private void commitWrites(int site, int writeCount) {
        for (int index = 0; index < writeCount; index++) {
            forked.commitWrite(GROUP_ID, site);
        }
        script.runFor(LEASE_NANOS);
    }

    private void assertLostCommitsAreSaved(SavedCopy.Cause expectedCause) {
        script.runFor(5 * LEASE_NANOS);
        script.awaitSettledMembers();
        script.runFor(15 * LEASE_NANOS);
        forked.assertLostCommitsAreSaved(GROUP_ID);
        assertThat(forked.listReportedCopies()).extracting(SavedCopy::getCause).contains(expectedCause);
    }
}
