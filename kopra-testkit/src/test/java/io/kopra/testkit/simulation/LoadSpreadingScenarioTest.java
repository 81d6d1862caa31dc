package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.D;
import static io.kopra.testkit.simulation.ScriptedCluster.E;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.Consistency;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Closes the loop between the nodes' decisions and their load. A queueing model turns the shards that each node serves into its
 * CPU use and request delay. A load of 1 saturates a node.
 */
class LoadSpreadingScenarioTest {
    private static final int SHARD_COUNT = 64;
    private static final int STEPS_PER_SECOND = 10;
    private static final long STEP_NANOS = Duration.ofSeconds(1).toNanos() / STEPS_PER_SECOND;
    private static final long MAX_QUEUE_NANOS = Duration.ofMillis(250).toNanos();

    private final ScriptedCluster script =
            ScriptedCluster.startWithDefaultRoundTrips(List.of(1, 1, 1, 1, 1), SHARD_COUNT);
    private final double[] loads = new double[5];
    private final double[] peakLoads = new double[5];
    private final long[] queueNanos = new long[5];
    private final long[] minQueueNanos = new long[5];
    private double minCpuLoad;
    private double[] demandsByHome = {0.3, 0.6, 0.6, 0.3, 0.3};

    @BeforeEach
    void outlastWarmUp() {
        script.runFor(30 * LEASE_NANOS);
    }

    @Test
    void overloadedSuccessorPassesBlocksToTheNextFullSiteUntilTheHomeReturns() {
        Runnable heal = script.isolateSites(C);
        runModel(8);
        assertThat(loads[B]).isBetween(0.6, 1.0);
        assertThat(script.listServingSites(script.getMachine(E), C))
                .containsOnly(A, B)
                .isEqualTo(script.listServingSites(script.getMachine(E), B));

        runModel(100);
        assertThat(peakLoads[A]).isLessThan(1);
        assertThat(script.getCounter(B, "sheddings")).isLessThanOrEqualTo(4);
        assertThat(script.getMachine(A).getStatus().getSuccessionsList())
                .as("the ranges of B and C that A serves")
                .hasSize(2);

        heal.run();
        runModel(9);
        assertHomesServe();
    }

    @Test
    void receiverIsNotOverloadedWhenBothSuccessorsTogetherLackCapacity() {
        demandsByHome = new double[] {0.7, 0.7, 0.7, 0.7, 0.7};
        script.isolateSites(C);

        runModel(30);

        assertThat(loads[A]).isGreaterThan(0.8);
        assertThat(peakLoads[A]).isLessThan(1);
    }

    @Test
    void passingStallNearTheCapacityMovesNothing() {
        demandsByHome = new double[] {0.9, 0.9, 0.9, 0.9, 0.9};
        runModel(2);
        queueNanos[C] = MAX_QUEUE_NANOS;

        runModel(5);

        assertThat(script.getCounter(C, "sheddings")).isZero();
    }

    @Test
    void blocksReturnSoonAfterASurge() {
        demandsByHome[D] = 1.4;
        runModel(8);
        assertThat(loads[D]).isLessThan(1);
        assertThat(Math.max(peakLoads[C], peakLoads[E])).isLessThan(1);

        demandsByHome[D] = 0.3;
        runModel(5);

        assertHomesServe();
    }

    @Test
    void saturatedNodeShedsNothingToAnEquallyBusyOne() {
        demandsByHome = new double[] {0.7, 0.7, 0.7, 0.7, 0.7};
        runModel(2);
        minQueueNanos[C] = MAX_QUEUE_NANOS;

        runModel(8);

        assertThat(script.getCounter(C, "sheddings")).isZero();
    }

    @Test
    void promptNodeTakesItsBlocksBackAlthoughItsEventLoopLooksFull() {
        demandsByHome = new double[] {0.7, 0.7, 0.7, 1.4, 0.7};
        runModel(8);
        assertThat(script.getMachine(D).getStatus().getShedShardCount()).isPositive();

        demandsByHome[D] = 0.7;
        minCpuLoad = 0.9;
        runModel(15);

        assertHomesServe();
    }

    private void assertHomesServe() {
        IntStream.rangeClosed(A, E)
                .forEach(site -> assertThat(script.listServingSites(script.getMachine(E), site))
                        .containsOnly(site));
    }

    private void runModel(int seconds) {
        for (int step = 0; step < seconds * STEPS_PER_SECOND; step++) {
            long endNanos = script.getNowNanos() + STEP_NANOS;
            Arrays.fill(loads, 0);
            for (int home = A; home <= E; home++) {
                for (int site : script.listServingSites(script.getMachine(E), home)) {
                    loads[site] += demandsByHome[home] / SHARD_COUNT;
                }
            }
            IntStream.rangeClosed(A, E).forEach(this::applyLoad);
            script.runFor(endNanos - script.getNowNanos());
        }
    }

    private void applyLoad(int site) {
        peakLoads[site] = Math.max(peakLoads[site], loads[site]);
        queueNanos[site] = Math.clamp(
                queueNanos[site] + (long) ((loads[site] - 1) * STEP_NANOS), minQueueNanos[site], MAX_QUEUE_NANOS);
        script.getHardware(site).clock.addCpuTime((long) (Math.clamp(loads[site], minCpuLoad, 1) * STEP_NANOS));
        script.getMachine(site).runOnNode(node -> node.recordRequestDelay(queueNanos[site]));
        var read = script.createRead("g").toBuilder();
        read.getReadBuilder().setConsistency(Consistency.SNAPSHOT);
        IntStream.range(0, (int) (10 * loads[site])).forEach(_ -> script.submit(site, read.build()));
    }
}
