package io.kopra.core.paxos;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.core.model.NodeSettings;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.Delivery;
import io.kopra.core.runtime.EventCounts;
import io.kopra.core.runtime.Intervals;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WriteWindowTest {
    private static final int GROUP_COUNT = 1_000;
    private static final Call WRITE = Call.newBuilder().setCertificateId(1).build();
    private static final Call OTHER_WRITE =
            Call.newBuilder().setCertificateId(2).build();
    private static final Call DELIVERY =
            Call.newBuilder().setDelivery(Delivery.getDefaultInstance()).build();

    private final WriteWindow window =
            new WriteWindow(Intervals.fromTiming(NodeSettings.Timing.DEFAULT), new EventCounts());

    @Test
    void shrinksOnlyAfterAModerateDelayHasPersisted() {
        runTicks(WriteWindow.MAX_BURST_TICKS, 200);
        runTicks(1, 10);
        runTicks(WriteWindow.MAX_BURST_TICKS, 200);
        assertThat(isFull(WRITE, GROUP_COUNT)).isFalse();

        runTicks(1, 200);
        assertThat(isFull(WRITE, GROUP_COUNT)).isTrue();
    }

    @Test
    void shrinksAtOnceForASevereDelayAndRecovers() {
        runTicks(1, 400);
        assertThat(isFull(WRITE, GROUP_COUNT)).isTrue();

        runTicks(2, 10);
        assertThat(isFull(WRITE, GROUP_COUNT)).isFalse();
    }

    @Test
    void leavesHalfOfAShrunkenWindowToClients() {
        runTicks(1, 400);
        assertThat(isFull(DELIVERY, GROUP_COUNT / 2)).as("the reserved share").isFalse();

        assertThat(isFull(DELIVERY, GROUP_COUNT / 2)).isTrue();
        assertThat(isFull(WRITE, GROUP_COUNT / 2)).isFalse();
    }

    @Test
    void reservesAQuarterOfAFullWindowForDeliveries() {
        runTicks(1, 400);
        assertThat(countAdmissions(WRITE, GROUP_COUNT / 2)).isEqualTo(300);

        assertThat(countAdmissions(DELIVERY, GROUP_COUNT)).isEqualTo(100);
    }

    @Test
    void admitsALightCertificateUpToTwiceTheWindow() {
        runTicks(1, 400);
        assertThat(countAdmissions(WRITE, GROUP_COUNT / 2)).isEqualTo(300);

        assertThat(countAdmissions(WRITE, GROUP_COUNT)).isZero();
        assertThat(countAdmissions(OTHER_WRITE, 2 * GROUP_COUNT)).isZero();
        assertThat(countAdmissions(OTHER_WRITE, GROUP_COUNT)).isEqualTo(150);
    }

    private long countAdmissions(Call call, int groupCount) {
        return IntStream.range(0, 300)
                .filter(_ -> window.tryAdmitWrite(call, groupCount))
                .count();
    }

    private boolean isFull(Call call, int groupCount) {
        return !window.tryAdmitWrite(call, groupCount);
    }

    private void runTicks(int tickCount, long delayMillis) {
        for (int tick = 0; tick < tickCount; tick++) {
            window.recordDelay(MILLISECONDS.toNanos(delayMillis), GROUP_COUNT);
            window.adjustLimit(GROUP_COUNT);
        }
    }
}
