package io.kopra.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.kopra.api.proto.Response;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.WalBatch;
import io.kopra.junit.KnownBug;
import io.kopra.testkit.simulation.cluster.ClusterObserver;
import io.kopra.testkit.simulation.cluster.Machine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SimulationTest {
    private static final int SEED_COUNT = 200;

    @Test
    void seedsPassAndReachTheHardPaths() {
        SimulationReport report = SimulationRunner.runSeeds(
                1, SEED_COUNT, Math.min(4, Runtime.getRuntime().availableProcessors()), _ -> {});
        assertThat(report.failures()).isEmpty();
        assertThat(report.operationCount()).isGreaterThanOrEqualTo(1_000L * SEED_COUNT);
        assertThat(report.faultCount()).isGreaterThanOrEqualTo(5L * SEED_COUNT);
        assertThat(List.of(
                        "adopted_entries",
                        "resumed_rounds",
                        "started_terms",
                        "lease_waits",
                        "follower_local_reads",
                        "idle_group_reads",
                        "installed_snapshots",
                        "skips",
                        "relayed_frames",
                        "turns"))
                .allSatisfy(counter ->
                        assertThat(report.coverage().get(counter)).as(counter).isGreaterThan(SEED_COUNT));
        assertThat(report.coverage())
                .containsKeys(
                        "fault_rolling_upgrade",
                        "fault_forced_start",
                        "fault_majority_rollback",
                        "fault_shard_rollback",
                        "fault_total_rollback",
                        "fault_majority_loss",
                        "runs_with_majority_rollback",
                        "runs_with_forced_start",
                        "runs_with_committed_recovery",
                        "disks_emptied_by_deletion");
        assertThat(report.coverage().get("lost_commits")).isPositive();
    }

    /** A change to the protocol redraws this seed. Its schedule is in journal/strict-loss-checks.md. */
    @Test
    @KnownBug(name = "simulator_seeds_fail", failure = "vote before sync")
    void durableVoteForAProposalThatARollbackHasErasedPassesTheChecks() {
        assertThat(SimulationRunner.runSeeds(120_007_058, 1, 1, _ -> {}).failures())
                .isEmpty();
    }

    @Test
    void sameSeedGivesTheSameTrace() {
        assertThat(computeTraceHash(7)).isEqualTo(computeTraceHash(7)).isNotEqualTo(computeTraceHash(8));
    }

    @Test
    void traceShowsTheCallsMessagesAndRecordsOfOneGroup() {
        List<String> lines = new ArrayList<>();
        SimulationRunner.traceSeed(7, "g1", lines::add);
        // The faults of a seed may refuse every write of a group, so a script adds writes that succeed.
        ScriptedCluster script = ScriptedCluster.startWithGroup();
        script.cluster.addObserver(new Trace(script.cluster, "g1", lines::add));
        script.commitWrites(ScriptedCluster.A, List.of("g0", "g1"), 1);

        assertThat(List.of(" is called: ", " answers: ", " syncs batch ", " fault 0 "))
                .allSatisfy(event -> assertThat(lines).anyMatch(line -> line.contains(event)));
        assertThat(lines)
                .anyMatch(line -> line.contains("Accept[groupId=g1,"))
                .noneMatch(line -> line.contains("[groupId=g0,"));
        assertThat(lines)
                .filteredOn(line -> line.contains(" syncs batch ") || line.contains(" is called: "))
                .allMatch(line -> line.contains("group_id: \"g1\""));
    }

    private static HashCode computeTraceHash(long seed) {
        Simulation simulation = new Simulation(seed);
        Hasher hasher = Hashing.sha256().newHasher();
        simulation.getCluster().addObserver(new ClusterObserver() {
            @Override
            public void onFrameSent(Machine sender, Machine receiver, Frame frame) {
                hasher.putLong(simulation.getCluster().getScheduler().getNowNanos())
                        .putBytes(frame.toByteArray());
            }

            @Override
            public void onBatchDurable(Machine machine, long sequence, WalBatch records) {
                hasher.putBytes(records.toByteArray());
            }

            @Override
            public void onCallAnswered(Machine machine, Call call, Response response) {
                hasher.putBytes(response.toByteArray());
            }
        });
        simulation.runSimulation();
        return hasher.hash();
    }
}
