package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.D;
import static io.kopra.testkit.simulation.ScriptedCluster.E;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.Key;
import io.kopra.api.TimerChanges;
import io.kopra.api.proto.Request;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.cluster.SimulatedClock;
import io.kopra.testkit.simulation.workload.Action;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The safety checks fail any of these tests in which a timer fires early or twice. */
class TimerScenarioTest {
    private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();
    private static final long MAX_DELAY_MILLIS = 1_000;

    private final ScriptedCluster script = ScriptedCluster.startWithGroup();

    private record ScheduledCall(String groupId, long dueMillis, Action action) {}

    @Test
    void timerFiresWithinASecond() {
        assertPunctual(scheduleCall(GROUP_ID, 5_000));
        script.auditCluster();
    }

    @Test
    void successorFiresWithinASecondAfterTheLeadersLoss() {
        ScheduledCall call = scheduleCall(GROUP_ID, 6_000);
        script.runFor(LEASE_NANOS / 2);
        Runnable restart = script.getMachine(A).cutPower();

        assertPunctual(call);
        restart.run();
        script.auditCluster();
    }

    @Test
    void timerFiresAfterARestartOfAllNodes() {
        ScheduledCall call = scheduleCall(GROUP_ID, 30_000);
        script.cluster.getMachines().stream()
                .map(machine -> machine.cutPower())
                .toList()
                .forEach(Runnable::run);

        assertPunctual(call);
        script.auditCluster();
    }

    /** A write-back indexes the timer soon after the restart, but the node must follow it before that. */
    @Test
    void restartFollowsATimerThatOnlyTheWalHas() {
        scheduleCall(GROUP_ID, 5_000);
        script.runFor(LEASE_NANOS);
        Machine machine = script.getMachine(A);
        List<Runnable> restarts =
                script.cluster.getMachines().stream().map(Machine::killProcess).toList();
        script.runFor(5 * LEASE_NANOS);
        long writtenCount = script.getCounter(A, "written_headers");

        restarts.forEach(Runnable::run);
        script.runUntil(() -> machine.getStatus() != null && machine.getStatus().getOldestDueTimerAgeMillis() > 0);

        assertThat(script.getCounter(A, "written_headers")).isEqualTo(writtenCount);
    }

    @Test
    void minorityOfWrongClocksChangesNothing() {
        for (long deltaMillis : List.of(HOUR_MILLIS, -HOUR_MILLIS)) {
            ScheduledCall call = scheduleCall(GROUP_ID, 5_000);
            List.of(A, B).forEach(site -> script.getHardware(site).clock.stepWallClock(deltaMillis));

            assertPunctual(call);
            List.of(A, B).forEach(site -> script.getHardware(site).clock.stepWallClock(-deltaMillis));
        }
    }

    @Test
    void fastMonotonicClockOfTheLeaderFiresNothingEarly() {
        ScheduledCall call = scheduleCall(GROUP_ID, 5_000);
        script.getHardware(A).clock.addRateFactor(2);

        assertPunctual(call);
    }

    @Test
    void wrongClocksOfDifferentTimesFormNoMajority() {
        ScheduledCall call = scheduleCall(GROUP_ID, 20_000);
        List.of(D, E).forEach(site -> script.getHardware(site).clock.stepWallClock(HOUR_MILLIS));
        script.runFor(LEASE_NANOS);
        script.isolateSites(D, E);
        List.of(D, E).forEach(site -> script.getHardware(site).clock.stepWallClock(-HOUR_MILLIS));
        script.runFor(2 * LEASE_NANOS);
        script.getHardware(C).clock.stepWallClock(HOUR_MILLIS);

        assertPunctual(call);
    }

    /** A queue keeps 250 groups on the heap in this cluster. */
    @Test
    void moreDueGroupsThanTheWindowHoldsAllFireAfterARestart() {
        List<String> groupIds = ScriptedCluster.listGroupIds(600);
        script.createGroups(groupIds);
        long dueMillis = getNowMillis() + 15_000;
        List<ScheduledCall> calls =
                groupIds.stream().map(groupId -> createCall(groupId, dueMillis)).toList();
        script.awaitSuccesses(calls.stream()
                .map(call -> script.execute(A, createSchedule(call)))
                .toList());
        script.runFor(LEASE_NANOS);
        script.getMachine(A).killProcess().run();

        calls.forEach(this::awaitDelayMillis);

        assertThat(getNowMillis() - dueMillis).isLessThan(3_000);
        assertThat(IntStream.rangeClosed(A, E)
                        .mapToLong(site -> script.getCounter(site, "fired_timers"))
                        .sum())
                .isEqualTo(groupIds.size());
    }

    @Test
    void statusReportsATimerThatCannotFire() {
        ScheduledCall call = scheduleCall(GROUP_ID, 2_000);
        Runnable deliverAccepts = script.dropMessages(ScriptedCluster.SentMessage::isAccept);
        script.runFor(5 * LEASE_NANOS);

        assertThat(script.getMachine(B).getStatus().getOldestDueTimerAgeMillis())
                .isBetween(7_000L, 9_000L);
        deliverAccepts.run();
        awaitDelayMillis(call);
        script.runFor(LEASE_NANOS);
        assertThat(script.getMachine(B).getStatus().getOldestDueTimerAgeMillis())
                .isZero();
    }

    @Test
    void statusReportsADueTimerWithoutAMajority() {
        ScheduledCall call = scheduleCall(GROUP_ID, 60_000);
        script.runFor(LEASE_NANOS);
        // After a restart, only the stored index has the timer.
        IntStream.range(0, 10).forEach(_ -> script.commitWrites(A, List.of(GROUP_ID), 100));
        script.getMachine(A).killProcess().run();
        script.runFor(5 * LEASE_NANOS);
        script.isolateSites(A);
        script.runFor(Duration.ofSeconds(90).toNanos());

        assertThat(script.getMachine(A).getStatus().getOldestDueTimerAgeMillis())
                .isBetween(getNowMillis() - call.dueMillis() - 2_000, getNowMillis() - call.dueMillis() + 2_000);
    }

    @Test
    void pendingTimerCausesNoGroupMessage() {
        scheduleCall(GROUP_ID, 2 * HOUR_MILLIS);
        script.runFor(2 * LEASE_NANOS);
        script.sentMessages.clear();

        script.runFor(5 * LEASE_NANOS);

        assertThat(script.sentMessages).isEmpty();
    }

    private long getNowMillis() {
        return SimulatedClock.computeTrueWallMillis(script.cluster.getScheduler());
    }

    private ScheduledCall createCall(String groupId, long dueMillis) {
        return new ScheduledCall(groupId, dueMillis, script.testbed.registry().createAction());
    }

    private Request createSchedule(ScheduledCall call) {
        return script.createWrite(
                call.groupId,
                script.testbed
                        .registry()
                        .createTimerAction(TimerChanges.createSchedule(
                                Key.fromText("timer"),
                                Instant.ofEpochMilli(call.dueMillis),
                                new Action.Send(List.of(), call.action, true).encodeMessage())));
    }

    private ScheduledCall scheduleCall(String groupId, long delayMillis) {
        ScheduledCall call = createCall(groupId, getNowMillis() + delayMillis);
        script.awaitSuccesses(List.of(script.execute(A, createSchedule(call))));
        return call;
    }

    private long awaitDelayMillis(ScheduledCall call) {
        script.runUntil(() -> script.testbed.checker().findPosition(call.groupId, call.action.id()) != 0);
        return getNowMillis() - call.dueMillis;
    }

    private void assertPunctual(ScheduledCall call) {
        assertThat(awaitDelayMillis(call)).isBetween(0L, MAX_DELAY_MILLIS);
    }
}
