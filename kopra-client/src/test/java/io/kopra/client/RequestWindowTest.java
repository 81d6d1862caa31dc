package io.kopra.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.TransactionId;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Drives a window against a model node, which answers after one tick and refuses what exceeds its capacity. */
class RequestWindowTest {
    private static final int TICKS_PER_SECOND = (int) (Duration.ofSeconds(1).toNanos() / RequestWindow.TICK_NANOS);
    private static final int CAPACITY_PER_TICK = 200;

    private final List<Operation> sentOperations = new ArrayList<>();
    private final List<Operation> finishedOperations = new ArrayList<>();
    private final RequestWindow window = new RequestWindow(0, this::sendOperation, this::finishOperation);
    private long nowNanos;
    private long maxLatencyNanos;
    private long maxRefusalDelayNanos;
    private int answerCount;
    private int refusalCount;

    @Test
    void keepsRefusalsRareAndLatencyBoundedUnderPersistentOverload() {
        runTicks(6 * TICKS_PER_SECOND, 5 * CAPACITY_PER_TICK, CAPACITY_PER_TICK);
        maxLatencyNanos = 0;
        answerCount = 0;
        refusalCount = 0;
        runTicks(20 * TICKS_PER_SECOND, 5 * CAPACITY_PER_TICK, CAPACITY_PER_TICK);

        assertThat(answerCount).isGreaterThan(19 * TICKS_PER_SECOND * CAPACITY_PER_TICK);
        assertThat(refusalCount).isLessThan(answerCount / 6);
        assertThat(Duration.ofNanos(maxLatencyNanos)).isLessThan(Duration.ofMillis(1500));
        assertThat(finishedOperations)
                .isNotEmpty()
                .allMatch(operation -> operation.retryState.getOutcome() instanceof CommitOutcome.Refused refused
                        && refused.error().getCode() == ErrorCode.OVERLOADED);
    }

    @Test
    void completesBurstThatFitsItsTimeoutAndThenRemovesTheLimit() {
        int burstCount = 5 * TICKS_PER_SECOND * CAPACITY_PER_TICK;
        runTicks(1, burstCount, CAPACITY_PER_TICK);
        runTicks(8 * TICKS_PER_SECOND, 0, CAPACITY_PER_TICK);

        assertThat(answerCount).isEqualTo(burstCount);
        assertThat(window.isLimited()).isFalse();
    }

    @Test
    void refusesNothingInAShortOverload() {
        runTicks(2 * TICKS_PER_SECOND, CAPACITY_PER_TICK / 4, 0);
        runTicks(5 * TICKS_PER_SECOND, CAPACITY_PER_TICK / 4, CAPACITY_PER_TICK);

        assertThat(answerCount).isEqualTo(7 * TICKS_PER_SECOND * CAPACITY_PER_TICK / 4);
    }

    @Test
    void refusesAtOnceInALastingSurgeAndIsEmptySoonAfterIt() {
        runTicks(5 * TICKS_PER_SECOND, 3 * CAPACITY_PER_TICK, CAPACITY_PER_TICK);
        maxRefusalDelayNanos = 0;
        runTicks(25 * TICKS_PER_SECOND, 3 * CAPACITY_PER_TICK, CAPACITY_PER_TICK);
        assertThat(answerCount).isGreaterThan(29 * TICKS_PER_SECOND * CAPACITY_PER_TICK);
        assertThat(maxRefusalDelayNanos).isZero();

        runTicks(TICKS_PER_SECOND, CAPACITY_PER_TICK / 2, CAPACITY_PER_TICK);
        maxLatencyNanos = 0;
        runTicks(3 * TICKS_PER_SECOND, CAPACITY_PER_TICK / 2, CAPACITY_PER_TICK);
        assertThat(maxLatencyNanos).isEqualTo(RequestWindow.TICK_NANOS);
        assertThat(window.isLimited()).isFalse();
    }

    @Test
    void drainsTheBacklogOfAFailoverAtNinetyPercentOfTheCapacity() {
        int arrivalsPerTick = CAPACITY_PER_TICK * 9 / 10;
        runTicks(5 * TICKS_PER_SECOND / 2, arrivalsPerTick, 0);
        runTicks(60 * TICKS_PER_SECOND, arrivalsPerTick, CAPACITY_PER_TICK);

        assertThat(finishedOperations).isEmpty();
        assertThat(window.isLimited()).isFalse();
    }

    @Test
    void refusesNothingWhileTheNodeRecompilesForFourSeconds() {
        int arrivalsPerTick = CAPACITY_PER_TICK * 8 / 10;
        runTicks(2 * TICKS_PER_SECOND, arrivalsPerTick, CAPACITY_PER_TICK);
        runTicks(4 * TICKS_PER_SECOND, arrivalsPerTick, CAPACITY_PER_TICK / 5);
        runTicks(30 * TICKS_PER_SECOND, arrivalsPerTick, CAPACITY_PER_TICK);

        assertThat(finishedOperations).isEmpty();
        assertThat(window.isLimited()).isFalse();
    }

    @Test
    void refusesNothingInAMildOverloadOfTwentySeconds() {
        runTicks(20 * TICKS_PER_SECOND, CAPACITY_PER_TICK * 11 / 10, CAPACITY_PER_TICK);
        runTicks(20 * TICKS_PER_SECOND, CAPACITY_PER_TICK / 2, CAPACITY_PER_TICK);

        assertThat(finishedOperations).isEmpty();
        assertThat(window.isLimited()).isFalse();
    }

    @Test
    void shortensTheQueueOfAMildOverloadBeforeAnyRequestTimesOut() {
        runTicks(70 * TICKS_PER_SECOND, CAPACITY_PER_TICK * 11 / 10, CAPACITY_PER_TICK);
        assertThat(Duration.ofNanos(maxLatencyNanos)).isLessThan(Duration.ofSeconds(6));

        maxLatencyNanos = 0;
        runTicks(10 * TICKS_PER_SECOND, CAPACITY_PER_TICK * 11 / 10, CAPACITY_PER_TICK);
        assertThat(Duration.ofNanos(maxLatencyNanos)).isLessThan(Duration.ofSeconds(1));
    }

    @Test
    void shortensTheQueueSoonerIfAnOverloadHasJustEnded() {
        runTicks(10 * TICKS_PER_SECOND, 3 * CAPACITY_PER_TICK, CAPACITY_PER_TICK);
        runTicks(5 * TICKS_PER_SECOND, CAPACITY_PER_TICK / 2, CAPACITY_PER_TICK);
        assertThat(window.isLimited()).isFalse();

        maxLatencyNanos = 0;
        runTicks(30 * TICKS_PER_SECOND, 3 * CAPACITY_PER_TICK / 2, CAPACITY_PER_TICK);
        assertThat(Duration.ofNanos(maxLatencyNanos)).isLessThan(Duration.ofSeconds(2));
    }

    @Test
    void refusesNothingOfAClosedLoop() {
        int concurrency = 2 * TICKS_PER_SECOND * CAPACITY_PER_TICK;
        for (int tick = 0, startedCount = 0; tick < 20 * TICKS_PER_SECOND; tick++) {
            int arrivalCount = concurrency + answerCount - startedCount;
            startedCount += arrivalCount;
            runTicks(1, arrivalCount, CAPACITY_PER_TICK);
        }

        assertThat(finishedOperations).isEmpty();
    }

    @Test
    void keepsMostOfItsRateAfterOneBurstOfRefusals() {
        runTicks(1, CAPACITY_PER_TICK, 0);
        runTicks(1, 0, CAPACITY_PER_TICK);

        assertThat(answerCount).isGreaterThanOrEqualTo(CAPACITY_PER_TICK * 3 / 4);
    }

    @Test
    void keepsUndecidedCommitUntilItsTimeoutAndRarelyCallsNodeThatRefusesEverything() {
        runTicks(TICKS_PER_SECOND, CAPACITY_PER_TICK, 0);
        refusalCount = 0;
        Operation resend = createOperation(true);
        sendOperation(resend);
        runTicks(9 * TICKS_PER_SECOND, CAPACITY_PER_TICK, 0);

        assertThat(finishedOperations).doesNotContain(resend);
        assertThat(refusalCount).isLessThanOrEqualTo(9 * TICKS_PER_SECOND * RequestWindow.MIN_LIMIT);
        runTicks(2 * TICKS_PER_SECOND, CAPACITY_PER_TICK, 0);
        assertThat(finishedOperations).contains(resend);
    }

    private void runTicks(int tickCount, int arrivalsPerTick, int capacityPerTick) {
        for (int tick = 0; tick < tickCount; tick++) {
            for (int index = 0; index < arrivalsPerTick; index++) {
                sendOperation(createOperation(false));
            }
            nowNanos += RequestWindow.TICK_NANOS;
            List<Operation> operations = List.copyOf(sentOperations);
            sentOperations.clear();
            int answeredCount = Math.min(operations.size(), capacityPerTick);
            for (Operation operation : operations.subList(0, answeredCount)) {
                answerCount++;
                recordLatency(operation);
                window.releaseSlot(RetryState.Step.FINISH, false, nowNanos);
            }
            List<Operation> refusedOperations = operations.subList(answeredCount, operations.size());
            refusalCount += refusedOperations.size();
            refusedOperations.forEach(operation -> window.releaseSlot(RetryState.Step.THROTTLE_NODE, true, nowNanos));
            for (Operation operation : refusedOperations) {
                if (operation.deadline.isExpired(nowNanos)) {
                    finishOperation(operation);
                } else {
                    sendOperation(operation);
                }
            }
            window.runTick(nowNanos);
        }
    }

    private Operation createOperation(boolean isResend) {
        CommitRequest.Builder commit = CommitRequest.newBuilder()
                .setTransactionId(TransactionId.generateId(1).bytes())
                .setIsResend(isResend);
        return new Operation(
                Request.newBuilder().setCommit(commit).build(),
                new Deadline(nowNanos, Duration.ofSeconds(10).toNanos()));
    }

    private void sendOperation(Operation operation) {
        if (window.tryAcquireSlot(operation)) {
            sentOperations.add(operation);
        }
    }

    private void finishOperation(Operation operation) {
        recordLatency(operation);
        maxRefusalDelayNanos = Math.max(maxRefusalDelayNanos, nowNanos - operation.deadline.startNanos());
        finishedOperations.add(operation);
    }

    private void recordLatency(Operation operation) {
        maxLatencyNanos = Math.max(maxLatencyNanos, nowNanos - operation.deadline.startNanos());
    }
}
