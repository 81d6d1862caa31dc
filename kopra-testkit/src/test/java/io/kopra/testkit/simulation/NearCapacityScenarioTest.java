package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.api.Mutations;
import io.kopra.api.proto.Mutation;
import io.kopra.core.model.NodeSettings.Timing;
import io.kopra.junit.KnownBug;
import io.kopra.testkit.simulation.ScriptedCluster.PendingResponse;
import io.kopra.testkit.simulation.cluster.Suspension;
import io.kopra.testkit.simulation.workload.Action;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Faults under a steady load that the healthy cluster carries. Each write is sent once. The model of a node's CPU stops its event loop
 * for a time in proportion to the bytes that it has sent and received. That also delays its heartbeats, so it is harsher than a real loop.
 */
class NearCapacityScenarioTest {
    private static final int SITE_COUNT = 5;
    private static final int WRITES_PER_LEASE = 40;
    private static final int VALUE_BYTES = 4_000;
    private static final double LEADER_UTILIZATION = 0.85;

    private final ScriptedCluster script = ScriptedCluster.startWithGroup(Timing.DEFAULT, 256 << 10);
    private final List<String> groupIds = ScriptedCluster.listGroupIds(20);
    private final long[] unchargedBytes = new long[SITE_COUNT];
    private final double[] nanosPerByte = new double[SITE_COUNT];

    @BeforeEach
    void createGroups() {
        script.createGroups(groupIds);
    }

    @Test
    void siteWithASlowStoreShedsItsShards() {
        stallStoreRepeatedly(A);
        assertThat(countFailedWrites(B, 3))
                .as("the failures before the shedding")
                .isPositive();

        assertThat(countFailedWrites(B, 2))
                .as("the failures after the shedding")
                .isZero();
    }

    @Test
    @KnownBug(name = "pause_near_capacity_fails_requests", failure = "the failures after the pause")
    void pauseOfOneSecondFailsNoWrite() {
        limitCpus();

        scheduleAfter(LEASE_NANOS / 2, script.getHardware(A).pause.addHold());

        assertThat(countFailedWrites(A, 4)).as("the failures after the pause").isZero();
    }

    @Test
    @KnownBug(name = "slow_node_fails_requests", failure = "the failures beside the slow node")
    void nodeWithAThirdOfItsCpuFailsNoWrite() {
        limitCpus();

        nanosPerByte[A] *= 3;

        assertThat(countFailedWrites(B, 3))
                .as("the failures beside the slow node")
                .isZero();
    }

    @Test
    @KnownBug(name = "saturated_peers_stall_catch_up", failure = "the failures during the catch-up")
    void catchUpFailsNoWrite() {
        limitCpus();
        Runnable heal = script.isolateSites(C);
        script.runFor(2 * LEASE_NANOS);
        assertThat(countFailedWrites(A, 4)).as("the failures during the outage").isZero();

        heal.run();

        assertThat(countFailedWrites(A, 3))
                .as("the failures during the catch-up")
                .isZero();
    }

    @Test
    void measureFailoverOfABusyLeader() {
        limitCpus();
        Runnable _ = script.getMachine(A).cutPower();
        long startNanos = script.cluster.getScheduler().getNowNanos();
        while (script.submit(B, script.createWrite(groupIds.getFirst())).awaitResponse().hasError()) {}
        System.out.println("MEASURE failoverMillis=" + (script.cluster.getScheduler().getNowNanos() - startNanos) / 1_000_000);
    }

    /** Gives each node the CPU at which the load takes {@link #LEADER_UTILIZATION} of the leader's. */
    private void limitCpus() {
        script.addRule(transmission -> {
            int frameBytes = transmission.getFrame().getSerializedSize();
            unchargedBytes[transmission.getSender().getSite()] += frameBytes;
            unchargedBytes[transmission.getReceiver().getSite()] += frameBytes;
        });
        assertThat(countFailedWrites(A, 1)).isZero();
        Arrays.fill(nanosPerByte, LEADER_UTILIZATION * LEASE_NANOS / unchargedBytes[A]);
        Arrays.fill(unchargedBytes, 0);
        IntStream.range(0, SITE_COUNT).forEach(this::chargeCpuRepeatedly);
        assertThat(countFailedWrites(A, 2)).as("the failures before the fault").isZero();
    }

    private void chargeCpuRepeatedly(int site) {
        suspendRepeatedly(script.getHardware(site).pause, () -> {
            long busyNanos = (long) (unchargedBytes[site] * nanosPerByte[site]);
            // A throttled node reports only the CPU time that it got.
            script.getHardware(site).clock.addCpuTime((long) (unchargedBytes[site] * nanosPerByte[SITE_COUNT - 1]));
            unchargedBytes[site] = 0;
            return busyNanos;
        });
    }

    /** The store applies its batches once in each 1.5 s, so it never counts as stuck. */
    private void stallStoreRepeatedly(int site) {
        suspendRepeatedly(script.getHardware(site).hungStore, () -> 3 * LEASE_NANOS / 4);
    }

    private void suspendRepeatedly(Suspension suspension, LongSupplier durationNanos) {
        Runnable resume = suspension.addHold();
        scheduleAfter(durationNanos.getAsLong(), () -> {
            resume.run();
            scheduleAfter(LEASE_NANOS / 200, () -> suspendRepeatedly(suspension, durationNanos));
        });
    }

    private void scheduleAfter(long delayNanos, Runnable action) {
        script.cluster.getScheduler().scheduleAfter(delayNanos, action);
    }

    /** Submits writes at {@code site} for {@code leaseCount} lease durations, and waits for their responses. */
    private long countFailedWrites(int site, int leaseCount) {
        List<PendingResponse> responses = new ArrayList<>();
        for (int index = 0; index < leaseCount * WRITES_PER_LEASE; index++) {
            responses.add(script.submit(site, script.createWrite(groupIds.get(index % groupIds.size()), createPut())));
            script.runFor(LEASE_NANOS / WRITES_PER_LEASE);
        }
        List<String> errors = responses.stream().map(PendingResponse::awaitResponse).filter(response -> response.hasError()).map(response -> response.getError().getCode().name()).toList();
        System.out.println("MEASURE writes=" + responses.size() + " failed=" + errors.size() + " " + new java.util.TreeSet<>(errors) + " shed="
                + script.cluster.getMachines().stream().map(machine -> machine.getStatus().getShedShardCount()).toList() + " standby="
                + script.cluster.getMachines().stream().map(machine -> machine.getStatus().getStandbyShardCount()).toList());
        return errors.size();
    }

    private Action createPut() {
        long rowNumber = script.testbed.registry().allocateId();
        byte[] value = new byte[VALUE_BYTES];
        new Random(rowNumber).nextBytes(value);
        Mutation put = Mutations.createPut(ByteString.copyFromUtf8("row" + rowNumber), ByteString.copyFrom(value));
        return script.testbed.registry().createAction(null, List.of(put), List.of(), 0, 0);
    }
}
