package io.kopra.core.catchup;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.core.model.NodeSettings;
import io.kopra.core.runtime.Intervals;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

class RepairPacerTest {
    private static final Intervals INTERVALS = Intervals.fromTiming(NodeSettings.Timing.DEFAULT);
    private static final int STEPS_PER_SECOND = 400;
    private static final int STEPS_PER_TICK = 80;
    private static final int WRITES_PER_TICK = 2_400;

    private final RepairPacer pacer = new RepairPacer(INTERVALS);
    private final LiveLatency liveLatency = new LiveLatency(INTERVALS);
    private long timedCount;
    private long lateCount;
    private long nowNanos;
    private long storeWaitNanos;
    private int entriesPerGroup = 1;

    /** By the groups of a step. */
    private IntToDoubleFunction lateFraction = _ -> 0;

    @Test
    void rateReachesItsMaximumWithinThreeSecondsIfRepairsArePrompt() {
        runSeconds(3, _ -> 2);
        assertThat(runSeconds(1, _ -> 2)).isGreaterThan(100_000);
    }

    @Test
    void rateSettlesWhereTheDelayBegins() {
        IntUnaryOperator delayMillis = stepRepairCount -> stepRepairCount > 100 ? 30 : 2;
        runSeconds(5, delayMillis);
        assertThat(runSeconds(1, delayMillis)).isBetween(30_000, 45_000);
    }

    @Test
    void delayThatRepairsDoNotCauseDoesNotKeepTheRateAtItsMinimum() {
        IntUnaryOperator delayMillis = stepRepairCount -> stepRepairCount > 100 ? 60 : 20;
        runSeconds(10, delayMillis);
        assertThat(runSeconds(1, delayMillis)).isBetween(30_000, 45_000);
    }

    @Test
    void rateSettlesWhereLiveWritesBecomeLate() {
        lateFraction = stepRepairCount -> stepRepairCount * 0.0003;
        runSeconds(10, _ -> 2);
        assertThat(runSeconds(1, _ -> 2)).isBetween(35_000, 45_000);
    }

    @Test
    void lateWritesThatRepairsDoNotCauseDoNotKeepTheRateAtItsMinimum() {
        lateFraction = stepRepairCount -> 0.1 + stepRepairCount * 0.0003;
        runSeconds(30, _ -> 2);
        assertThat(runSeconds(30, _ -> 2) / 30).isBetween(6_000, 70_000);
    }

    @Test
    void storeThatFallsBehindLowersTheRate() {
        runSeconds(3, _ -> 2);
        storeWaitNanos = TimeUnit.MILLISECONDS.toNanos(300);
        runSeconds(2, _ -> 2);
        assertThat(runSeconds(1, _ -> 2)).isLessThan(4_000);
    }

    @Test
    void longLogsAreChargedByTheirEntries() {
        entriesPerGroup = 100;
        runSeconds(10, _ -> 2);
        assertThat(runSeconds(1, _ -> 2)).isBetween(3_000, 5_000);
    }

    /** Repairs an endless backlog, and returns the group count. {@code delayMillis} takes a step's group count. */
    private int runSeconds(int secondCount, IntUnaryOperator delayMillis) {
        int totalCount = 0;
        for (int step = 0; step < secondCount * STEPS_PER_SECOND; step++) {
            nowNanos += INTERVALS.getStepNanos();
            pacer.addCredit(nowNanos);
            pacer.getRate().recordStoreWait(storeWaitNanos);
            int groupCount = 0;
            for (; pacer.hasBackgroundCredit(); groupCount++) {
                pacer.chargeVisit();
            }
            for (int group = 0; group < groupCount; group++) {
                pacer.getRate().recordDelay(TimeUnit.MILLISECONDS.toNanos(delayMillis.applyAsInt(groupCount)));
                pacer.recordRepair(entriesPerGroup);
            }
            if (step % STEPS_PER_TICK == 0) {
                timedCount += WRITES_PER_TICK;
                lateCount += Math.round(WRITES_PER_TICK * lateFraction.applyAsDouble(groupCount));
                liveLatency.recordTotals(1, timedCount, lateCount, nowNanos);
                liveLatency.finishTick();
                pacer.getRate().recordPressure(liveLatency.pollPressure());
            }
            pacer.getRate().recordStep(nowNanos, nowNanos, true);
            totalCount += groupCount;
        }
        return totalCount;
    }
}
