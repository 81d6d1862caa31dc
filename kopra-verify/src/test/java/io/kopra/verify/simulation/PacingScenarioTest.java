package io.kopra.verify.simulation;

import static io.kopra.verify.simulation.ScriptedCluster.A;
import static io.kopra.verify.simulation.ScriptedCluster.B;
import static io.kopra.verify.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.verify.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.core.proto.Frame;
import io.kopra.verify.simulation.ScriptedCluster.PendingResponse;
import io.kopra.verify.simulation.cluster.ClusterObserver;
import io.kopra.verify.simulation.cluster.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A node trades latency for fewer frames only while it is busy. */
class PacingScenarioTest {
    private static final long MILLISECOND_NANOS = 1_000_000;
    private static final long PACING_INTERVAL_NANOS = 2_700_000;

    private final ScriptedCluster script = ScriptedCluster.startWithGroup();
    private final List<Long> sendTimesNanos = new ArrayList<>();

    @Test
    void spacesFramesOnlyWhileTheMessageRateIsHigh() {
        script.cluster.addObserver(new ClusterObserver() {
            @Override
            public void onFrameSent(Machine sender, Machine receiver, Frame frame) {
                if (sender.getSite() == A && receiver.getSite() == B && frame.getGroupMessagesCount() > 0) {
                    sendTimesNanos.add(script.getNowNanos());
                }
            }
        });
        List<String> groupIds =
                IntStream.range(0, 500).mapToObj(index -> GROUP_ID + index).toList();
        script.createGroups(groupIds);

        List<PendingResponse> writes = submitWrites(groupIds, 1_200);
        sendTimesNanos.clear();
        writes.addAll(submitWrites(groupIds, 200));
        assertThat(computeMedianGapNanos()).isGreaterThanOrEqualTo(PACING_INTERVAL_NANOS);
        script.awaitSuccesses(writes);

        script.runFor(LEASE_NANOS);
        sendTimesNanos.clear();
        script.awaitSuccesses(submitWrites(groupIds, 50));
        assertThat(computeMedianGapNanos()).isLessThan(PACING_INTERVAL_NANOS);
        script.auditCluster();
    }

    /** Submits one write in each millisecond. */
    private List<PendingResponse> submitWrites(List<String> groupIds, int writeCount) {
        List<PendingResponse> writes = new ArrayList<>();
        for (int index = 0; index < writeCount; index++) {
            writes.add(script.execute(A, script.createWrite(groupIds.get(index % groupIds.size()))));
            script.runFor(MILLISECOND_NANOS);
        }
        return writes;
    }

    private long computeMedianGapNanos() {
        long[] gapsNanos = IntStream.range(1, sendTimesNanos.size())
                .mapToLong(index -> sendTimesNanos.get(index) - sendTimesNanos.get(index - 1))
                .sorted()
                .toArray();
        return gapsNanos[gapsNanos.length / 2];
    }
}
