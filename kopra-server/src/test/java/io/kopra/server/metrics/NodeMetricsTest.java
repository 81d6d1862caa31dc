package io.kopra.server.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.NodeState;
import io.kopra.api.proto.NodeStatus;
import io.kopra.core.runtime.StageHistogram;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class NodeMetricsTest {
    @Test
    void exportsEachStageAsAHistogram() {
        NodeMonitor monitor = new NodeMonitor();
        try (NodeMetrics metrics = new NodeMetrics(monitor, Optional::empty, null)) {
            StageHistogram histogram = new StageHistogram("wal_sync");
            histogram.recordDelay(3_000_000, 2);
            monitor.publishStatus(NodeStatus.newBuilder()
                    .addStageDelays(histogram.createSnapshot())
                    .build());

            assertThat(metrics.scrapeMetrics())
                    .contains(
                            "kopra_stage_delay_seconds_bucket{stage=\"wal_sync\",le=\"0.002\"} 0",
                            "kopra_stage_delay_seconds_bucket{stage=\"wal_sync\",le=\"0.004\"} 2",
                            "kopra_stage_delay_seconds_sum{stage=\"wal_sync\"} 0.006");
        }
    }

    @Test
    void omitsTheTimerAgeUntilTheNodeRuns() {
        NodeMonitor monitor = new NodeMonitor();
        try (NodeMetrics metrics = new NodeMetrics(monitor, Optional::empty, null)) {
            NodeStatus.Builder status = NodeStatus.newBuilder().setState(NodeState.STARTING);
            monitor.publishStatus(status.build());
            assertThat(metrics.scrapeMetrics()).doesNotContain("kopra_oldest_due_timer_age_seconds 0");

            for (int ageSeconds : new int[] {0, 2}) {
                monitor.publishStatus(status.setState(NodeState.RUNNING)
                        .setOldestDueTimerAgeMillis(1_000L * ageSeconds)
                        .build());
                assertThat(metrics.scrapeMetrics()).contains("kopra_oldest_due_timer_age_seconds " + ageSeconds);
            }
        }
    }
}
