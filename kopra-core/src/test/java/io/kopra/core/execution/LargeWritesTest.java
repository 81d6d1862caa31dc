package io.kopra.core.execution;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.core.environment.Clock;
import io.kopra.core.environment.ThreadClock;
import io.kopra.core.proto.Call;
import io.kopra.core.runtime.EventCounts;
import io.kopra.core.runtime.EventCounts.Event;
import io.kopra.core.runtime.Timers;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LargeWritesTest implements Clock {
    private static final Call BULK_CALL = Call.newBuilder()
            .addEncodedWrites(ByteString.copyFrom(new byte[10_000_000]))
            .build();

    private final Timers timers = new Timers(this);
    private final EventCounts events = new EventCounts();
    private final LargeWrites writes = new LargeWrites(new JobQueue("large writes", 4), timers, events, this);
    private long nowMillis;

    @Test
    void doesNotPauseWithoutOtherWrites() {
        assertThat(measurePauseMillis(0, 100)).isZero();
    }

    @Test
    void pausesUntilHalfAPercentOfTheWritesWereLate() {
        assertThat(measurePauseMillis(10, 1)).isEqualTo(100);
        assertThat(measurePauseMillis(10, 5)).isEqualTo(800);
    }

    @Test
    void limitsThePauseByTheSizeOfTheWrite() {
        assertThat(measurePauseMillis(10, 1_000)).isEqualTo(2_100);
    }

    @Test
    void proceduresLeaveThePermitsOfOtherLargeWritesFree() {
        Call.Builder procedureCall = Call.newBuilder();
        procedureCall
                .getRequestBuilder()
                .getCommitBuilder()
                .getProcedureCallBuilder()
                .setName("sleep");
        Call.Builder delivery = Call.newBuilder();
        delivery.getDeliveryBuilder().setSenderGroupId("sender");

        for (int index = 0; index < 4; index++) {
            assertThat(writes.createPermit(procedureCall.build()).tryAcquire()).isTrue();
        }

        assertThat(writes.createPermit(delivery.build()).tryAcquire()).isFalse();
        assertThat(writes.createPermit(Call.getDefaultInstance()).tryAcquire()).isTrue();
    }

    @Test
    void proceduresShareThePermitsByTheirBytes() {
        Call.Builder delivery = Call.newBuilder();
        delivery.getDeliveryBuilder().setSenderGroupId("sender");
        List<JobQueue.Permit> permits = Stream.generate(() -> writes.createPermit(delivery.build()))
                .limit(100)
                .toList();

        // Each of the four permits has 16 MiB.
        assertThat(permits.stream().filter(permit -> permit.tryAcquire(1 << 20)))
                .hasSize(64);
        assertThat(permits.getFirst().tryAcquire(2 << 20)).isFalse();
        permits.get(1).release();
        assertThat(permits.getFirst().tryAcquire(2 << 20)).isTrue();
        assertThat(permits.getLast().tryAcquire(1)).isFalse();
    }

    /** Returns the time between two bulk writes, while one write is timed each millisecond. */
    private long measurePauseMillis(int earlierWriteCount, int lateCount) {
        for (int index = 0; index < earlierWriteCount; index++) {
            assertThat(writes.createPermit(Call.getDefaultInstance()).isHeld()).isFalse();
        }
        writes.updateWriteRate();
        JobQueue.Permit permit = writes.createPermit(BULK_CALL);
        assertThat(permit.tryAcquire()).isTrue();
        writes.finishJob(BULK_CALL, permit::close);
        events.countEvents(Event.LATE_WRITES, lateCount);

        long startMillis = nowMillis;
        JobQueue.Permit nextPermit = writes.createPermit(BULK_CALL);
        while (!nextPermit.tryAcquire() && nowMillis - startMillis < 10_000) {
            nowMillis++;
            events.countEvent(Event.TIMED_WRITES);
            timers.fireDueTimers();
        }
        nextPermit.close();
        return nowMillis - startMillis;
    }

    @Override
    public long getMonotonicNanos() {
        return TimeUnit.MILLISECONDS.toNanos(nowMillis);
    }

    @Override
    public long getWallMillis() {
        return nowMillis;
    }

    @Override
    public ThreadClock getThreadClock() {
        throw new UnsupportedOperationException();
    }
}
