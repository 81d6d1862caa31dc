package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.E;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.PeerStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LagReportScenarioTest {
    private final ScriptedCluster script = ScriptedCluster.startWithGroup();

    @Test
    void groupLagsOnlyOnceItsListedEntryIsOverdue() {
        script.makeReader(GROUP_ID, B);
        script.dropMessages(message -> message.receiverSite() == B);
        long markCount = script.getCounter(B, "marked_groups");
        script.submit(A, script.createWrite(GROUP_ID));

        script.runUntil(() -> script.getCounter(B, "marked_groups") > markCount);
        assertThat(countLaggingGroups()).isZero();

        script.runFor(LEASE_NANOS / 4);
        assertThat(countLaggingGroups()).isOne();
    }

    @Test
    void peerThatKeepsUpWithItsListsHasNoBacklogUnderLoad() {
        script.dropMessages(message -> message.senderSite() == B && message.isAccepted());
        List<Boolean> samples = new ArrayList<>();
        sampleBacklogWhileWriting(samples);
        assertThat(script.getCounter(A, "listed_changes")).isPositive();
        assertThat(samples).containsOnly(false);

        script.isolateSites(B);
        sampleBacklogWhileWriting(samples);
        assertThat(samples).endsWith(true);
    }

    @Test
    void busyGroupStopsLaggingOnceItsOverdueTailIsResolved() {
        ScriptedCluster cluster = ScriptedCluster.startWithDefaultRoundTrips(List.of(1, 1, 1, 1, 1), 4);
        cluster.createGroups(List.of(GROUP_ID));
        sampleLagWhileWriting(cluster, 25);
        Runnable restart = cluster.getMachine(A).killProcess();
        sampleLagWhileWriting(cluster, 200);
        restart.run();
        sampleLagWhileWriting(cluster, 400);

        assertThat(Collections.max(sampleLagWhileWriting(cluster, 150))).isZero();
    }

    /** The writes overlap, so the group always has a tail. */
    private static List<Long> sampleLagWhileWriting(ScriptedCluster cluster, int writeCount) {
        List<Long> samples = new ArrayList<>();
        for (int index = 0; index < writeCount; index++) {
            cluster.submit(B, cluster.createWrite(GROUP_ID));
            cluster.runFor(TimeUnit.MILLISECONDS.toNanos(20));
            samples.add(IntStream.rangeClosed(B, E)
                    .mapToLong(site ->
                            requireNonNull(cluster.getMachine(site).getStatus()).getLaggingGroupCount())
                    .sum());
        }
        return samples;
    }

    private void sampleBacklogWhileWriting(List<Boolean> samples) {
        for (int step = 0; step < 60; step++) {
            script.commitWrite(A);
            samples.add(requireNonNull(script.getMachine(A).getStatus()).getPeersList().stream()
                    .anyMatch(PeerStatus::getHasChangeBacklog));
        }
    }

    private long countLaggingGroups() {
        return requireNonNull(script.getMachine(B).getStatus()).getLaggingGroupCount();
    }
}
