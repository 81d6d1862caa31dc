package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.D;
import static io.kopra.testkit.simulation.ScriptedCluster.E;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.core.model.NodeSettings.Timing;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A cluster that has run with a much longer lease duration than the present one. */
class LeaseSettingScenarioTest {
    private static final Duration LONG_LEASE = Duration.ofSeconds(45);
    private static final Timing LONG_TIMING = new Timing(
            LONG_LEASE,
            Timing.DEFAULT.maxClockDrift(),
            Timing.DEFAULT.procedureTimeout(),
            Timing.DEFAULT.promotionDelay(),
            Timing.DEFAULT.replacementDelay(),
            Timing.DEFAULT.deduplicationWindow(),
            Timing.DEFAULT.scrubInterval());

    private final ScriptedCluster script = ScriptedCluster.startWithGroup();

    @Test
    void commitsOnceTheLongGrantsHaveEnded() {
        restartSites(LONG_TIMING, A, B, C, D, E);
        restartSites(Timing.DEFAULT, A, B, C, D, E);

        assertThat(measureFailover()).isBetween(10 * LEASE_NANOS, LONG_LEASE.toNanos());
    }

    @Test
    void forgetsTheLongLeaseOnceItsGrantsHaveEnded() {
        restartSites(LONG_TIMING, A, B, C, D, E);
        restartSites(Timing.DEFAULT, A, B, C, D, E);
        script.runFor(LONG_LEASE.toNanos() + LEASE_NANOS);

        restartSites(Timing.DEFAULT, C, D);

        assertThat(measureFailover()).isLessThan(2 * LEASE_NANOS);
    }

    @Test
    void remembersTheLongLeaseWhileAPeerGrantsIt() {
        restartSites(LONG_TIMING, A, B, C, D, E);
        restartSites(Timing.DEFAULT, A, B, C, D);
        script.runFor(LONG_LEASE.toNanos() + LEASE_NANOS);

        restartSites(Timing.DEFAULT, C, D);

        assertThat(measureFailover()).isGreaterThan(10 * LEASE_NANOS);
    }

    private long measureFailover() {
        script.commitWrite(A);
        Runnable _ = script.getMachine(A).killProcess();
        return script.commitWrites(B, List.of(GROUP_ID), 1);
    }

    private void restartSites(Timing timing, int... sites) {
        for (int site : sites) {
            script.getMachine(site).setTiming(timing);
            script.getMachine(site).killProcess().run();
        }
        script.runFor(5 * LEASE_NANOS);
    }
}
