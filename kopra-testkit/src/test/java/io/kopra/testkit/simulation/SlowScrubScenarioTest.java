package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.api.Limits;
import io.kopra.api.Mutations;
import io.kopra.api.proto.Mutation;
import io.kopra.core.model.NodeSettings.Timing;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.workload.Action;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Comparisons in which a full replica is slow, silent or behind. */
class SlowScrubScenarioTest {
    private final ScriptedCluster script = ScriptedCluster.startWithGroup(
            ScriptedCluster.createTiming(Timing.DEFAULT.replacementDelay(), Duration.ofNanos(20 * LEASE_NANOS)));

    /** The group has 21 pages, and C takes 3 lease durations for each on average. A silent replica gets 30. */
    @Test
    void comparisonWaitsForAReplicaThatMakesProgress() {
        for (int page = 0; page < 20; page++) {
            List<Mutation> puts = IntStream.range(
                            page * Limits.DEFAULT_PAGE_ROWS, (page + 1) * Limits.DEFAULT_PAGE_ROWS)
                    .mapToObj(index -> Mutations.createPut(ByteString.copyFromUtf8("row" + index), ByteString.EMPTY))
                    .toList();
            Action action = script.testbed.registry().createAction(null, puts, List.of(), 0, 0);
            script.awaitSuccesses(List.of(script.execute(A, script.createWrite(GROUP_ID, action))));
        }
        script.runFor(LEASE_NANOS);
        Runnable _ = script.getHardware(C).slowWorkers.addDelay(3 * LEASE_NANOS);
        script.sentMessages.clear();

        script.runFor(120 * LEASE_NANOS);

        assertThat(script.sentMessages)
                .anyMatch(sent ->
                        isScrubMessageFromC(sent) && sent.message().getScrub().hasChecksum());
        assertThat(script.getCounter(A, "skipped_scrubs")).isZero();
    }

    @Test
    void groupIsReportedUntilASilentReplicaAnswers() {
        assertReportedUntil(script.dropMessages(SlowScrubScenarioTest::isScrubMessageFromC));
    }

    @Test
    void groupIsReportedUntilALaggingReplicaCatchesUp() {
        Runnable endLag = script.dropMessages(
                sent -> sent.receiverSite() == C && !sent.message().hasScrub());
        script.commitWrite(A);
        assertReportedUntil(endLag);
    }

    @Test
    void groupThatTheScrubberCannotCompareStaysReportedAfterARestart() {
        ScriptedCluster script = ScriptedCluster.startWithGroup(
                ScriptedCluster.createTiming(Timing.DEFAULT.replacementDelay(), Duration.ofNanos(20 * LEASE_NANOS)));
        script.dropMessages(sent -> sent.senderSite() == C
                && sent.message().hasScrub()
                && sent.body().groupId().equals(GROUP_ID));
        Machine home = script.getMachine(A);
        script.runUntil(() -> home.getStatus().getUnscrubbedGroupIdsList().contains(GROUP_ID));
        script.runFor(LEASE_NANOS);

        home.killProcess().run();
        script.runFor(3 * LEASE_NANOS);

        assertThat(home.getStatus().getUnscrubbedGroupIdsList())
                .as("the unscrubbed groups after the restart")
                .contains(GROUP_ID);
    }

    private void assertReportedUntil(Runnable endFault) {
        script.runUntil(() -> !listSkippedGroupIds().isEmpty());
        assertThat(listSkippedGroupIds()).containsExactly(GROUP_ID);
        endFault.run();
        script.runFor(10 * LEASE_NANOS);
        assertThat(listSkippedGroupIds()).isEmpty();
    }

    private static boolean isScrubMessageFromC(ScriptedCluster.SentMessage sent) {
        return sent.senderSite() == C
                && sent.message().hasScrub()
                && sent.body().groupId().equals(GROUP_ID);
    }

    private List<String> listSkippedGroupIds() {
        return Objects.requireNonNull(script.getMachine(A).getStatus()).getUnscrubbedGroupIdsList();
    }
}
