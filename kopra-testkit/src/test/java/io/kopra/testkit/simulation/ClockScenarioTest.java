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

import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.PeerStatus;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.NodeMessage;
import io.kopra.testkit.simulation.ScriptedCluster.PendingResponse;
import io.kopra.testkit.simulation.cluster.SimulatedConnection;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Schedules in which one machine's clock stops or runs fast. */
class ClockScenarioTest {
    private final ScriptedCluster script = ScriptedCluster.startWithGroup();
    private final List<Runnable> undoActions = new ArrayList<>();
    private final List<Response> responses = new ArrayList<>();

    @AfterEach
    void auditCluster() {
        endFaults();
        script.auditCluster();
    }

    @Test
    void resumedLeaderChecksItsLeaseAgainstTheClientsClock() {
        readAtLeaderFor(LEASE_NANOS);
        long position = commitWhileLeaderIsStopped();
        assertThat(awaitAfterHealing(script.submit(A, script.createRead(GROUP_ID)))
                        .getPosition())
                .isGreaterThanOrEqualTo(position);
    }

    @Test
    void resumedLeaderDoesNotCalibrateAgainstANewConnection() {
        long position = commitWhileLeaderIsStopped();
        SimulatedConnection connection = new SimulatedConnection(script.cluster);
        for (int index = 0; index < 3; index++) {
            script.getMachine(A).submitCall(createReadCall(index), connection, responses::add);
            script.runFor(ROUND_TRIP_NANOS);
        }
        endFaults();
        script.runUntil(() -> responses.size() == 3);
        assertThat(responses).allMatch(response -> response.getPosition() >= position);
    }

    @Test
    void resumedLeaderChecksAForwardedReadAgainstTheForwardersClock() {
        undoActions.add(script.dropMessages(sent -> sent.receiverSite() == D));
        dropLeaseRequests(D, List.of(A, B, C, E));
        long position = commitWhileLeaderIsStopped();
        script.runUntil(() -> !script.getMachine(D).getStatus().getPeers(0).getIsSuspected());
        long quorumReadCount = script.getCounter(A, "quorum_reads");
        assertThat(awaitAfterHealing(script.submit(D, script.createRead(GROUP_ID)))
                        .getPosition())
                .isGreaterThanOrEqualTo(position);
        assertThat(script.getCounter(A, "quorum_reads")).isGreaterThan(quorumReadCount);
    }

    @Test
    void resumedLeaderDoesNotRefuseAWriteFromItsOldRows() {
        long position = commitWhileLeaderIsStopped();
        Request.Builder write = script.createWrite(GROUP_ID).toBuilder();
        write.getCommitBuilder().setBasePosition(position).setHistoryId(script.getHistoryId(GROUP_ID, position));
        assertThat(awaitAfterHealing(script.submit(A, write.build())).getError().getCode())
                .isNotEqualTo(ErrorCode.STALE_POSITION);
    }

    /** An offset between the two clocks would show nothing here, because the gain and the stop cancel out. */
    @Test
    void clockThatRunsFastAndThenStopsDoesNotExtendALeaseForAnIdleClient() {
        SimulatedConnection connection = new SimulatedConnection(script.cluster);
        script.getMachine(A).submitCall(createReadCall(0), connection, _ -> {});
        Runnable restoreRate = script.getHardware(A).clock.addRateFactor(2);
        script.runFor(5 * LEASE_NANOS);
        restoreRate.run();
        long position = commitWhileLeaderIsStopped();
        script.getMachine(A).submitCall(createReadCall(1), connection, responses::add);
        script.runFor(ROUND_TRIP_NANOS);
        endFaults();
        script.runUntil(() -> !responses.isEmpty());
        assertThat(responses.getFirst().getPosition()).isGreaterThanOrEqualTo(position);
    }

    @Test
    void readWithoutATimestampAsksAMajority() {
        script.getMachine(A).submitCall(createReadCall(0).build(), responses::add);
        script.runUntil(() -> !responses.isEmpty());
        assertThat(responses.getFirst().hasError()).isFalse();
        assertThat(script.getCounter(A, "quorum_reads")).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 20})
    void readsStayLocalAfterAnIdlePeriod(int idleLeaseCount) {
        readAtLeaderFor(LEASE_NANOS);
        script.runFor(idleLeaseCount * LEASE_NANOS);
        readAtLeaderFor(2 * LEASE_NANOS);
        assertThat(script.getCounter(A, "local_reads")).isEqualTo(60);
    }

    @Test
    void leadersFastClockDoesNotEndALeaseWait() {
        script.makeReader(GROUP_ID, B);
        undoActions.add(script.isolateSites(B));
        undoActions.add(script.getHardware(A).clock.addRateFactor(4));
        script.commitWrite(A);
        assertThat(countGrants(B)).isLessThan(2);
    }

    /** The reader depends on the grants of C and D, and the commit on the votes of A, C and E. */
    @Test
    void grantorsFastClockDoesNotEndALeaseWait() {
        script.makeReader(GROUP_ID, B);
        dropLeaseRequests(B, List.of(A, E));
        script.runFor(2 * LEASE_NANOS);
        undoActions.add(script.isolateSites(B));
        undoActions.add(script.dropMessages(sent -> sent.receiverSite() == D));
        undoActions.add(script.getHardware(C).clock.addRateFactor(10));
        script.runFor(LEASE_NANOS / 5);
        assertThat(countGrants(B)).isEqualTo(2);
        script.commitWrite(A);
        assertThat(countGrants(B)).isLessThan(2);
    }

    /** Returns the position of the commit. A has resumed with its grants, and hears only heartbeats and forwarded calls. */
    private long commitWhileLeaderIsStopped() {
        undoActions.add(script.dropTakeovers());
        Runnable reconnect = script.isolateSites(A);
        Runnable resume = script.getHardware(A).pauseWithClocks();
        script.runFor(2 * LEASE_NANOS);
        long position = script.commitWrite(B);
        undoActions.add(script.dropMessages(sent -> sent.receiverSite() == A));
        dropLeaseRequests(A, List.of(B, C, D, E));
        reconnect.run();
        resume.run();
        assertThat(countGrants(A)).isEqualTo(4);
        return position;
    }

    private void dropLeaseRequests(int holderSite, List<Integer> grantorSites) {
        undoActions.add(script.addRule(transmission -> {
            if (transmission.getSender().getSite() == holderSite
                    && grantorSites.contains(transmission.getReceiver().getSite())) {
                transmission.dropNodeMessages(NodeMessage.KindCase.LEASE_REQUEST);
            }
        }));
    }

    private long countGrants(int site) {
        return script.getMachine(site).getStatus().getPeersList().stream()
                .filter(PeerStatus::getHasGrant)
                .count();
    }

    private void readAtLeaderFor(long durationNanos) {
        for (long elapsedNanos = 0; elapsedNanos < durationNanos; elapsedNanos += LEASE_NANOS / 20) {
            script.submit(A, script.createRead(GROUP_ID));
            script.runFor(LEASE_NANOS / 20);
        }
    }

    private Call.Builder createReadCall(int requestId) {
        return Call.newBuilder()
                .setRequest(script.createRead(GROUP_ID).toBuilder().setRequestId(requestId))
                .setIsPrivileged(true);
    }

    private Response awaitAfterHealing(PendingResponse pending) {
        script.runFor(ROUND_TRIP_NANOS);
        assertThat(pending.isAnswered()).isFalse();
        endFaults();
        return pending.awaitResponse();
    }

    private void endFaults() {
        undoActions.forEach(Runnable::run);
        undoActions.clear();
    }
}
