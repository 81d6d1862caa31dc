package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.testkit.simulation.ScriptedCluster.PendingResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The syncs that the leader and its nearer voters delay must not delay a commit. All times are simulated. */
class VoteTimingScenarioTest {
    /** From A to C, the farthest voter of its nearest majority. */
    private static final long MAJORITY_ROUND_TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

    /** For the network's jitter, the worker and one sync. It is below the longest delay of a sync. */
    private static final long MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(7);

    private static final long STEP_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

    private final ScriptedCluster script = ScriptedCluster.startWithDefaultRoundTrips(List.of(1, 1, 1, 1, 1), 4);
    private final List<String> groupIds = ScriptedCluster.listGroupIds(60);

    /** At the shorter interval, the next write arrives while the sync of each is delayed. */
    @ParameterizedTest
    @ValueSource(ints = {4, 300})
    void commitTakesOneRoundTripToTheNearestMajority(int stepsPerWrite) {
        script.createGroups(groupIds);
        script.runFor(LEASE_NANOS);
        List<PendingResponse> writes = new ArrayList<>();
        long totalWaitNanos = 0;

        for (int step = 0; writes.size() < groupIds.size() || countUnanswered(writes) > 0; step++) {
            if (step % stepsPerWrite == 0 && writes.size() < groupIds.size()) {
                writes.add(script.submit(A, script.createWrite(groupIds.get(writes.size()))));
            }
            totalWaitNanos += countUnanswered(writes) * STEP_NANOS;
            script.runFor(STEP_NANOS);
        }

        script.awaitSuccesses(writes);
        assertThat(totalWaitNanos / writes.size()).isLessThan(MAJORITY_ROUND_TRIP_NANOS + MARGIN_NANOS);
        script.auditCluster();
    }

    private static long countUnanswered(List<PendingResponse> writes) {
        return writes.stream().filter(write -> !write.isAnswered()).count();
    }
}
