package io.kopra.verify.simulation;

import static io.kopra.verify.simulation.ScriptedCluster.A;
import static io.kopra.verify.simulation.ScriptedCluster.B;
import static io.kopra.verify.simulation.ScriptedCluster.E;
import static io.kopra.verify.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.verify.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.Change;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.WatchRequest;
import io.kopra.verify.simulation.ScriptedCluster.PendingResponse;
import org.junit.jupiter.api.Test;

/** Schedules in which a watch at a witness could miss a change, or wait although it can no longer see changes. */
class WatchScenarioTest {
    private final ScriptedCluster script = ScriptedCluster.startWithGroup();

    @Test
    void waitingWatchSeesTheFirstCommitOfANewLeader() {
        PendingResponse watch = startWatch();
        script.getMachine(A).cutPower();
        long position = script.commitWrite(B);
        assertThat(watch.awaitResponse().getChangesList())
                .extracting(Change::getPosition)
                .containsExactly(position);
    }

    @Test
    void waitingWatchReportsThatItsNodeIsCutOff() {
        PendingResponse watch = startWatch();
        script.isolateSites(E);
        script.runFor(LEASE_NANOS);
        assertThat(watch.isAnswered()).isTrue();
        assertThat(watch.awaitResponse().getError().getCode()).isEqualTo(ErrorCode.NO_MAJORITY);
    }

    @Test
    void watchAtReplicaThatCannotCatchUpFailsInsteadOfReportingNoChange() {
        script.dropMessages(sent -> sent.receiverSite() == E);
        script.commitWrite(A);
        script.runFor(2 * LEASE_NANOS);
        PendingResponse watch = startWatch();
        script.runFor(LEASE_NANOS);
        assertThat(watch.isAnswered()).isTrue();
        assertThat(watch.awaitResponse().getError().getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    private PendingResponse startWatch() {
        PendingResponse watch = script.submit(
                E,
                script.createRequest(GROUP_ID)
                        .setWatch(WatchRequest.newBuilder().setAfterPosition(1))
                        .build());
        script.runFor(LEASE_NANOS / 4);
        assertThat(watch.isAnswered()).isFalse();
        return watch;
    }
}
