package io.kopra.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.NodeStatus;
import io.kopra.core.runtime.StageHistogram;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StageSummaryTest {
    private final StageHistogram histogram = new StageHistogram("wal_sync");

    @Test
    void countsTheDelaysBetweenTwoPollsOfOneProcess() {
        histogram.recordDelay(Long.MAX_VALUE);
        List<NodeStatus> firstStatuses = List.of(createStatus(1, 1), createStatus(2, 1));
        histogram.recordDelay(-5);
        histogram.recordDelay(3_999_000);
        histogram.recordDelay(8_000_000, 2);
        histogram.recordDelay(80_001_000);

        assertThat(StageSummary.summarizeStages(firstStatuses, List.of(createStatus(1, 2), createStatus(2, 1))))
                .containsExactly(Map.entry("wal_sync", new StageSummary(5, 20, 3, 3, 1, 1, "a2")));
    }

    private NodeStatus createStatus(int memberId, int incarnation) {
        return NodeStatus.newBuilder()
                .setNodeName("a" + memberId)
                .setMemberId(memberId)
                .setIncarnation(incarnation)
                .addStageDelays(histogram.createSnapshot())
                .build();
    }
}
