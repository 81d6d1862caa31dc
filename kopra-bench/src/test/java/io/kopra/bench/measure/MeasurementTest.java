package io.kopra.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kopra.api.Shards;
import io.kopra.api.proto.NodeState;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import io.kopra.api.proto.Succession;
import io.kopra.bench.BenchOptions;
import io.kopra.bench.report.CpuUsage;
import io.kopra.bench.report.LatencySummary;
import io.kopra.bench.report.OutageReport;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MeasurementTest {
    private static final List<String> SITES = List.of("a", "b", "c", "d", "e");
    private static final RoundTrips ROUND_TRIPS = RoundTrips.parseList(SITES, new BenchOptions().roundTrips);
    private static final long SECOND = 1_000_000_000;

    private final Findings findings = new Findings();
    private final Recorder recorder = new Recorder(SITES, Duration.ofSeconds(10), false);

    @Test
    void computesBudgetsFromNearestMajority() {
        Topology topology = new Topology(ROUND_TRIPS, 0);
        assertThat(IntStream.range(0, 5)
                        .mapToLong(site -> topology.computeBudgetMicros(BudgetClass.WRITE, site, site) / 1_000 - 25))
                .containsExactly(40L, 35L, 40L, 45L, 65L);
        assertThat(topology.computeBudgetMicros(BudgetClass.HOME_READ, 0, 0)).isEqualTo(25_000);
        assertThat(BudgetClass.HOME_READ.selectReadClass(false)).isEqualTo(BudgetClass.REMOTE_READ);
        assertThat(BudgetClass.REMOTE_READ.selectReadClass(true)).isEqualTo(BudgetClass.HOME_READ);
        assertThat(BudgetClass.WRITE.selectReadClass(true)).isEqualTo(BudgetClass.WRITE);
        assertThat(topology.computeBudgetMicros(BudgetClass.CONTENDED_OPTIMISTIC, 4, 0))
                .isEqualTo((2 * 90 + 2 * 40 + 25) * 1_000);
    }

    @Test
    void replacesDarkHomeWithSuccessor() {
        Topology topology = new Topology(ROUND_TRIPS, 1 << 4);
        assertThat(topology.getSuccessor(4)).isEqualTo(3);
        assertThat(topology.computeBudgetMicros(BudgetClass.WRITE, 0, 4)).isEqualTo((70 + 60 + 25) * 1_000);
    }

    @Test
    void namesMissingRoundTrip() {
        assertThatThrownBy(() -> RoundTrips.parseList(SITES, "a-b=1"))
                .hasMessage("--round-trips (a list, or `measured`) has no round trip for a-c");
        assertThatThrownBy(() -> RoundTrips.parseList(SITES, "a-b")).hasMessageContaining("'a-b'");
    }

    @Test
    void countsFailureAsOverBudgetAndExcludesWarmup() {
        long nowNanos = System.nanoTime();
        recorder.setMeasuredStart(nowNanos);
        recorder.recordSuccess(createArrival(nowNanos - 1, 0, 0), true, nowNanos);
        recorder.recordSuccess(createArrival(nowNanos, 0, 0), true, nowNanos + 25_000_000);
        recorder.recordSuccess(createArrival(nowNanos, 0, 0), true, nowNanos + 26_000_000);
        recorder.recordFailure(createArrival(nowNanos, 0, 0), "OVERLOADED");

        LatencySummary total = recorder.drainTotals().total();
        assertThat(List.of(total.count(), total.withinBudgetCount(), total.failedCount()))
                .containsExactly(3L, 1L, 1L);
        assertThat(total.p99Ms()).isGreaterThanOrEqualTo(10_000);
        assertThat(recorder.drainInterval().transactionCount()).isEqualTo(3);
    }

    @Test
    void countsCpuTimeAcrossGapsRestartsAndDeaths() {
        CpuMeter meter = new CpuMeter();
        meter.expectNode("silent");
        addSamples(meter, "slow", 10, -1, -1, -1, 14);
        addSamples(meter, "restarted", 10, 11, -1, 2, 3);
        addSamples(meter, "dead", 10, 11, 12, -1, -1);

        CpuUsage usage = meter.computeUsage(SECOND, 3 * SECOND, 0);
        assertThat(usage.nodeCores().values()).containsExactly(0.5, 1.0, 0.0, 1.0);
        assertThat(usage.serverCoreSeconds()).isEqualTo(5);
        assertThat(usage.incompleteNodes()).containsExactly("dead", "restarted", "silent");
    }

    @Test
    void measuresStallAndCatchUp() {
        OutageObserver observer = new OutageObserver(new OutageTarget.WholeSite(4, "e"), 1, recorder, findings);
        recorder.setFilter(observer);
        observer.observeSite(true, SECOND);
        recorder.recordSuccess(createArrival(SECOND, 0, 4), true, 3 * SECOND);
        recorder.recordSuccess(createArrival(SECOND, 0, 1), true, SECOND + SECOND / 10);
        recorder.recordFailure(createArrival(SECOND, 4, 4), "NO_MAJORITY");
        observer.observeSite(false, 5 * SECOND);
        for (int second = 6; second <= 9; second++) {
            NodeStatus status = NodeStatus.newBuilder()
                    .setSiteName("e")
                    .setState(NodeState.RUNNING)
                    .setLaggingGroupCount(Math.max(0, 8 - second) * 100L)
                    .build();
            observer.observeSecond(
                    recorder.drainInterval().total(), new ClusterSnapshot(second * SECOND, List.of(status), 0));
        }

        OutageReport report = observer.createReport(0, new CpuMeter());
        assertThat(List.of(report.stallSeconds(), report.otherGroupsStallSeconds(), report.catchUpSeconds()))
                .containsExactly(2.0, 0.1, 3.0);
        assertThat(report.peakLaggingGroupCount()).isEqualTo(200);
        assertThat(report.isolatedSite().failedCount()).isEqualTo(1);
        assertThat(recorder.drainTotals().total().failedCount()).isZero();
    }

    @Test
    void countsTheClientsOfAFailedNodesSiteAndSeparatesItsShards() {
        ShardMap.Builder shardMap = ShardMap.newBuilder();
        shardMap.addSitesBuilder().setName("a");
        for (int memberId = 1; memberId <= 2; memberId++) {
            shardMap.addMembersBuilder().setMemberId(memberId).setNodeName("a" + memberId);
            shardMap.addShardsBuilder().addMemberIds(memberId);
        }
        OutageObserver observer =
                new OutageObserver(OutageTarget.findNode(shardMap.build(), "a2"), 2, recorder, findings);
        recorder.setFilter(observer);
        NodeStatus status = NodeStatus.newBuilder()
                .addSuccessions(Succession.newBuilder()
                        .setHomeSite("a")
                        .setServingSite("b")
                        .setFirstShard(1)
                        .setEndShard(2))
                .build();
        shardMap.addSitesBuilder().setName("b");
        observer.setServingSites(new ServingSites(shardMap.build(), new ClusterSnapshot(0, List.of(status), 0)));
        observer.observeSite(true, SECOND);
        for (String groupId : List.of("g1", "g2", "g3", "g4")) {
            Arrival arrival = new Arrival(Operation.DELIVER, SECOND, 0, 0, BudgetClass.WRITE, 0, groupId);
            recorder.recordSuccess(arrival, true, (2 + Shards.computeShard(groupId, 2)) * SECOND);
        }
        observer.observeSite(false, 3 * SECOND);
        CpuMeter meter = new CpuMeter();
        addSamples(meter, "a1", 0, 2, 5, 8);
        addSamples(meter, "a2", 0, 2, -1, 1);

        OutageReport report = observer.createReport(0, meter);
        assertThat(List.of(report.stallSeconds(), report.otherGroupsStallSeconds()))
                .containsExactly(2.0, 1.0);
        assertThat(report.awayFromHomeFraction())
                .isEqualTo(Stream.of("g1", "g2", "g3", "g4")
                        .mapToInt(groupId -> Shards.computeShard(groupId, 2))
                        .average()
                        .orElseThrow());
        assertThat(report.nodeCpuRatios()).containsOnlyKeys("a1").containsValue(1.5);
        assertThat(recorder.drainTotals().total().count()).isEqualTo(4);
    }

    @Test
    void reportsWriteThatIsolatedSiteAcknowledged() {
        OutageObserver observer = new OutageObserver(new OutageTarget.WholeSite(4, "e"), 1, recorder, findings);
        recorder.setFilter(observer);
        observer.observeSite(true, SECOND);
        observer.confirmIsolation(SECOND);
        recorder.recordSuccess(createArrival(SECOND - 1, 4, 4), true, 2 * SECOND);
        recorder.recordSuccess(createArrival(SECOND + 1, 4, 4), true, 2 * SECOND);
        observer.observeSite(false, 3 * SECOND);
        recorder.recordSuccess(createArrival(SECOND + 1, 4, 4), true, 4 * SECOND);
        assertThat(findings.createVerification().problems())
                .containsExactly("site e: a write was acknowledged without a majority");
    }

    @Test
    void countsStallThatEndedBeforeExternalCutWasDetected() {
        OutageObserver observer = new OutageObserver(new OutageTarget.WholeSite(4, "e"), 1, recorder, findings);
        observer.expectLateDetection();
        recorder.setFilter(observer);
        recorder.recordSuccess(createArrival(SECOND, 0, 4), true, 3 * SECOND);
        observer.observeSite(true, 4 * SECOND);
        assertThat(observer.createReport(0, new CpuMeter()).stallSeconds()).isEqualTo(2);
    }

    /** Adds one status a second, except where the CPU time is -1. */
    private static void addSamples(CpuMeter meter, String nodeName, int... cpuSeconds) {
        for (int second = 0; second < cpuSeconds.length; second++) {
            if (cpuSeconds[second] >= 0) {
                meter.addSample(
                        NodeStatus.newBuilder()
                                .setNodeName(nodeName)
                                .setCpuTimeNanos(cpuSeconds[second] * SECOND)
                                .build(),
                        second * SECOND);
            }
        }
    }

    @Test
    void returnPeriodsUseTheOutageBudgetOnlyInStandbyShards() {
        ShardMap shardMap = ShardMap.newBuilder()
                .addShards(Shard.newBuilder().addAllMemberIds(List.of(1, 2, 3)))
                .build();
        ReturnPeriods periods =
                new ReturnPeriods(2, shardMap, RoundTrips.parseList(List.of("a", "b", "c"), "a-b=30,a-c=40,b-c=35"));
        Arrival read = new Arrival(Operation.FOLDER_COUNTS, 0, 2, 2, BudgetClass.HOME_READ, 25_000, "g");

        periods.recordStatus(
                NodeStatus.newBuilder().setMemberId(3).setStandbyShardCount(1).build());
        periods.recordTransaction(read, SECOND, true, 60_000);
        periods.recordTransaction(read, SECOND, true, 61_000);
        periods.recordStatus(NodeStatus.newBuilder().setMemberId(3).build());
        periods.recordTransaction(read, 11 * SECOND, true, 26_000);
        periods.recordTransaction(read, 11 * SECOND, false, 1_000);

        assertThat(periods.listWithinBudgetFractions()).containsExactly(0.5, 0.0);
    }

    private static Arrival createArrival(long arrivalNanos, int clientSite, int homeSite) {
        return new Arrival(Operation.DELIVER, arrivalNanos, clientSite, homeSite, BudgetClass.WRITE, 25_000);
    }
}
