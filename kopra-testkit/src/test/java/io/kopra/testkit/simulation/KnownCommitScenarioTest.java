package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.api.ConditionalWriteBuilder;
import io.kopra.api.Key;
import io.kopra.api.KeyRanges;
import io.kopra.api.StreamedValue;
import io.kopra.api.TimerChanges;
import io.kopra.api.TransactionId;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.ConditionalWrite;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.ReadRequest;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.Scan;
import io.kopra.core.model.NodeSettings.Timing;
import io.kopra.junit.KnownBug;
import io.kopra.testkit.simulation.cluster.SimulatedClock;
import io.kopra.testkit.simulation.workload.Action;
import io.kopra.testkit.simulation.workload.ActionRegistry;
import io.kopra.testkit.simulation.workload.Ledger;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The open bugs of commits, timers and uploads. */
class KnownCommitScenarioTest {
    private static final int MAX_RUN_COUNT = 5;

    @Test
    @KnownBug(name = "timer_fires_early_with_one_site", failure = "the position of the timer's call")
    void forwardStepOfTheOnlyWallClockFiresNoTimer() {
        ScriptedCluster script = new ScriptedCluster(Timing.DEFAULT, List.of(1));
        script.cluster.startNodes();
        script.runFor(LEASE_NANOS);
        ActionRegistry registry = script.testbed.registry();
        Action call = registry.createAction();
        Instant now = Instant.ofEpochMilli(SimulatedClock.computeTrueWallMillis(script.cluster.getScheduler()));
        commitAction(
                script,
                registry.createTimerAction(TimerChanges.createSchedule(
                        Key.fromText("timer"),
                        now.plus(Duration.ofHours(1)),
                        new Action.Send(List.of(), call, true).encodeMessage())));

        script.getHardware(A).clock.stepWallClock(Duration.ofHours(2).toMillis());
        script.runFor(5 * LEASE_NANOS);

        assertThat(script.testbed.checker().findPosition(GROUP_ID, call.id()))
                .as("the position of the timer's call")
                .isZero();
    }

    /** With this lease duration, the deadline of a forwarded commit limits even its first reservation to 1.5 s. */
    @Test
    void functionOfTwoSecondsCommitsOnABusyGroupFromAnySite() {
        Timing timing = Timing.DEFAULT;
        ScriptedCluster script = ScriptedCluster.startWithGroup(new Timing(
                Duration.ofSeconds(1),
                timing.maxClockDrift(),
                timing.procedureTimeout(),
                timing.promotionDelay(),
                timing.replacementDelay(),
                timing.deduplicationWindow(),
                timing.scrubInterval()));
        startSteadyWriter(script);

        assertThat(tryCommitFunction(script, A, Duration.ofSeconds(2)))
                .as("the commit from the home")
                .isTrue();
        assertThat(tryCommitFunction(script, B, Duration.ofSeconds(2)))
                .as("the commit from another site")
                .isTrue();
    }

    @Test
    @KnownBug(name = "slow_transaction_never_commits", failure = "the commit of the function")
    void functionOfFourSecondsCommitsOnABusyGroup() {
        ScriptedCluster script = ScriptedCluster.startWithGroup();
        startSteadyWriter(script);

        assertThat(tryCommitFunction(script, A, Duration.ofSeconds(4)))
                .as("the commit of the function")
                .isTrue();
    }

    @Test
    void onlyNodeThatStartsWithAFastWallClockKeepsAnUploadInProgress() {
        Duration scrubInterval = Duration.ofSeconds(10);
        ScriptedCluster script = new ScriptedCluster(
                ScriptedCluster.createTiming(Timing.DEFAULT.replacementDelay(), scrubInterval), List.of(1));
        script.cluster.startNodes();
        script.runFor(LEASE_NANOS);
        script.testbed
                .checker()
                .allowUnmodeledWrites(GROUP_ID, KeyRanges.createPrefixRange(StreamedValue.KEY_PREFIX.bytes()));
        long id = script.testbed.registry().allocateId();
        TransactionId uploadId = ActionRegistry.encodeTransactionId(SimulatedClock.START_WALL_MILLIS, id);
        ConditionalWrite write = new ConditionalWriteBuilder()
                .putValue(StreamedValue.createMarkerKey(uploadId), uploadId.bytes())
                .putValue(StreamedValue.createChunkPrefix(uploadId).appendElements(0), ByteString.EMPTY)
                .build();
        script.awaitSuccesses(List.of(script.execute(
                A,
                script.createRequest(GROUP_ID)
                        .setCommit(script.testbed.client().createCommit(id).setConditionalWrite(write))
                        .build())));

        script.getHardware(A).clock.stepWallClock(2 * StreamedValue.UPLOAD_TIMEOUT.toMillis());
        script.getMachine(A).killProcess().run();
        script.runFor(3 * scrubInterval.toNanos());

        Request read = script.createRequest(GROUP_ID)
                .setRead(ReadRequest.newBuilder().addQueries(Query.newBuilder().setScan(Scan.getDefaultInstance())))
                .build();
        assertThat(script.awaitSuccesses(List.of(script.execute(A, read)))
                        .getFirst()
                        .getResults(0)
                        .getRowsList())
                .as("the rows of the upload")
                .hasSize(2);
    }

    private static void commitAction(ScriptedCluster script, Action action) {
        script.awaitSuccesses(List.of(script.execute(A, script.createWrite(GROUP_ID, action))));
    }

    private static void startSteadyWriter(ScriptedCluster script) {
        script.testbed
                .client()
                .executeRequest(A, script.createWrite(GROUP_ID), 50 * LEASE_NANOS, _ -> startSteadyWriter(script));
    }

    /** Reruns a transaction function as the Java client does, and returns whether one of its runs has committed. */
    private static boolean tryCommitFunction(ScriptedCluster script, int site, Duration runDuration) {
        long turnId = 0;
        for (int runCount = 0; runCount < MAX_RUN_COUNT; runCount++) {
            Response read = script.awaitSuccesses(List.of(script.submit(site, script.createRead(GROUP_ID))))
                    .getFirst();
            script.runFor(runDuration.toNanos());
            Action action = script.testbed.registry().createAction();
            CommitRequest.Builder commit = script.testbed
                    .client()
                    .createCommit(action.id())
                    .setWrites(action.encodeWrites(Ledger.decodeCount(read) + 1))
                    .setBasePosition(read.getPosition())
                    .setHistoryId(read.getHistoryId())
                    .setRequestsTurn(true)
                    .setReservationMillis((int) (2 * runDuration.toMillis()))
                    .setTurnId(turnId);
            Response response = script.submit(
                            site,
                            script.createRequest(GROUP_ID).setCommit(commit).build())
                    .awaitResponse();
            if (!response.hasError()) {
                return true;
            }
            assertThat(response.getError().getCode()).isEqualTo(ErrorCode.STALE_POSITION);
            turnId = response.getError().getTurnId();
        }
        return false;
    }
}
