package io.kopra.server.metrics;

import com.google.common.primitives.Longs;
import io.kopra.api.proto.NodeState;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.PeerStatus;
import io.kopra.api.proto.StageDelays;
import io.kopra.core.environment.MemoryUse;
import io.kopra.core.membership.ShardMaps;
import io.kopra.core.runtime.StageHistogram;
import io.kopra.server.security.NodeTls;
import io.kopra.storage.StorageStatistics;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmThreadMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A node's Prometheus metrics. No label holds a group id or a key. docs/configuration.md lists them. */
public final class NodeMetrics implements AutoCloseable {
    private final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private final JvmGcMetrics gcMetrics = new JvmGcMetrics();
    private final Set<String> counterNames = new HashSet<>();
    private final NodeMonitor monitor;
    private final Supplier<Optional<StorageStatistics>> storageReader;
    private final List<PeerGauge> peerGauges;
    private final List<GroupGauge> groupGauges = new ArrayList<>();

    /** Read once for each scrape. */
    private Optional<StorageStatistics> storage = Optional.empty();

    private record GroupGauge(MultiGauge gauge, ToDoubleFunction<NodeStatus> value) {}

    private record PeerGauge(MultiGauge gauge, ToDoubleFunction<PeerStatus> value) {}

    /** {@code storageReader} returns nothing while no storage is open. */
    public NodeMetrics(
            NodeMonitor monitor, Supplier<Optional<StorageStatistics>> storageReader, @Nullable NodeTls tls) {
        this.monitor = monitor;
        this.storageReader = storageReader;
        Stream.of(
                        gcMetrics,
                        new JvmMemoryMetrics(),
                        new JvmThreadMetrics(),
                        new ProcessorMetrics(),
                        new FileDescriptorMetrics(),
                        new UptimeMetrics())
                .forEach(binder -> binder.bindTo(registry));
        registerStatusMeters();
        registerStorageMeters();
        registerGauge(
                "procedure.version", () -> monitor.getShardMap().getProcedures().getActiveNumber());
        registerGauge(
                "procedure.version.loaded", () -> toNumber(monitor.getStatus().getProcedureNamesCount() > 0));
        registerGauge(
                "last.backup.timestamp.seconds",
                () -> monitor.getShardMap().getBackup().getLastBackupMillis() / 1e3);
        registerGauge("pending.moves", () -> ShardMaps.countPendingMoves(monitor.getShardMap()));
        registerGauge("cluster.version", () -> monitor.getStatus().getClusterVersion());
        registerGauge("highest.cluster.version", () -> monitor.getStatus().getHighestClusterVersion());
        for (MemoryUse use : MemoryUse.values()) {
            Gauge.builder(
                            "kopra.memory.pool.bytes",
                            () -> monitor.getStatus().getMemoryBytesOrDefault(use.getName(), 0))
                    .tag("account", use.getName())
                    .register(registry);
        }
        Gauge.builder("kopra.release", () -> 1).tag("release", Release.NAME).register(registry);
        registry.getPrometheusRegistry().register(this::collectStageDelays);
        peerGauges = List.of(
                createPeerGauge("suspected", peer -> toNumber(peer.getIsSuspected())),
                createPeerGauge("relayed", peer -> toNumber(peer.getIsRelayed())),
                createPeerGauge("has.grant", peer -> toNumber(peer.getHasGrant())),
                createPeerGauge("has.change.backlog", peer -> toNumber(peer.getHasChangeBacklog())),
                createPeerGauge("round.trip.seconds", peer -> peer.getRoundTripMicros() / 1e6));
        if (tls != null) {
            registerGauge(
                    "certificate.expiry.timestamp.seconds",
                    () -> tls.getExpiry().getEpochSecond());
        }
    }

    public MeterRegistry getRegistry() {
        return registry;
    }

    /** Returns all metrics in the Prometheus text format. */
    public synchronized String scrapeMetrics() {
        storage = storageReader.get();
        NodeStatus status = monitor.getStatus();
        for (String name : status.getCountersMap().keySet()) {
            if (counterNames.add(name)) {
                FunctionCounter.builder(
                                "kopra." + name,
                                monitor,
                                source -> source.getStatus().getCountersOrDefault(name, 0))
                        .register(registry);
            }
        }
        for (GroupGauge groupGauge : groupGauges) {
            groupGauge.gauge.register(
                    status.getState() == NodeState.RUNNING
                            ? List.of(MultiGauge.Row.of(Tags.empty(), groupGauge.value.applyAsDouble(status)))
                            : List.of(),
                    true);
        }
        for (PeerGauge peerGauge : peerGauges) {
            peerGauge.gauge.register(
                    status.getPeersList().stream()
                            .map(peer -> MultiGauge.Row.of(
                                    Tags.of("peer", peer.getNodeName(), "site", peer.getSiteName()),
                                    peerGauge.value.applyAsDouble(peer)))
                            .toList(),
                    true);
        }
        return registry.scrape();
    }

    @Override
    public void close() {
        gcMetrics.close();
        registry.close();
    }

    private MetricSnapshot collectStageDelays() {
        HistogramSnapshot.Builder histogram = HistogramSnapshot.builder().name("kopra_stage_delay_seconds");
        for (StageDelays delays : monitor.getStatus().getStageDelaysList()) {
            double[] bounds = IntStream.range(0, delays.getCountsCount())
                    .mapToDouble(StageHistogram::getBoundSeconds)
                    .toArray();
            histogram.dataPoint(HistogramSnapshot.HistogramDataPointSnapshot.builder()
                    .labels(Labels.of("stage", delays.getStage()))
                    .classicHistogramBuckets(ClassicHistogramBuckets.of(bounds, Longs.toArray(delays.getCountsList())))
                    .sum(delays.getTotalMicros() / 1e6)
                    .build());
        }
        return histogram.build();
    }

    private void registerStatusMeters() {
        registerGauge("problems", () -> monitor.getStatus().getProblemsCount());
        registerGauge("ready", () -> toNumber(monitor.isReady()));
        registerStatusGauge("shard.map.version", NodeStatus::getShardMapVersion);
        registerStatusGauge("shards", NodeStatus::getShardCount);
        registerStatusGauge("joining.shards", NodeStatus::getJoiningShardCount);
        registerStatusGauge("learning.shards", NodeStatus::getLearningShardCount);
        registerStatusGauge("backfill.groups", NodeStatus::getBackfillGroupCount);
        registerStatusGauge("standby.shards", NodeStatus::getStandbyShardCount);
        registerGroupGauge("lagging.groups", NodeStatus::getLaggingGroupCount);
        registerGroupGauge("outbox.groups", NodeStatus::getOutboxGroupCount);
        registerGroupGauge("oldest.due.timer.age.seconds", status -> status.getOldestDueTimerAgeMillis() / 1e3);
        registerGroupGauge("oldest.message.age.seconds", status -> status.getOldestMessageAgeMillis() / 1e3);
        registerStatusGauge("restore.unfinished", status -> toNumber(status.getIsRestoring()));
        registerGroupGauge("dead.letters", NodeStatus::getDeadLetterCount);
        registerGroupGauge("dead.letter.groups", NodeStatus::getDeadLetterGroupCount);
        registerStatusGauge("wal.stalled", status -> toNumber(status.getIsWalStalled()));
        registerStatusGauge(
                "store.stuck", status -> toNumber(!status.getStoreStall().isEmpty()));
        registerStatusGauge("disk.full", status -> toNumber(status.getIsDiskFull()));
    }

    private void registerStorageMeters() {
        registerStorageCounter(
                "wal.syncs", statistics -> statistics.walCounters().syncCount());
        registerStorageCounter(
                "wal.sync.seconds", statistics -> statistics.walCounters().syncNanos() / 1e9);
        registerStorageCounter(
                "wal.written.bytes", statistics -> statistics.walCounters().writtenBytes());
        registerStorageGauge("wal.bytes", StorageStatistics::liveWalBytes);
        registerStorageGauge("disk.free.bytes", StorageStatistics::freeDiskBytes);
        registerStorageGauge("store.unwritten.batches", StorageStatistics::unwrittenBatchCount);
        registerStorageGauge(
                "store.file.bytes", statistics -> statistics.store().tableFileBytes());
        registerStorageGauge(
                "store.memory.bytes", statistics -> statistics.store().memoryBytes());
        registerStorageGauge(
                "store.pending.compaction.bytes",
                statistics -> statistics.store().pendingCompactionBytes());
        registerStorageGauge(
                "store.write.stalled", statistics -> toNumber(statistics.store().isWriteStalled()));
    }

    private void registerStatusGauge(String name, ToDoubleFunction<NodeStatus> value) {
        registerGauge(name, () -> value.applyAsDouble(monitor.getStatus()));
    }

    /** The gauge is absent while the node does not run, since it has not read its groups then. NaN would spoil a sum over the nodes. */
    private void registerGroupGauge(String name, ToDoubleFunction<NodeStatus> value) {
        groupGauges.add(new GroupGauge(MultiGauge.builder("kopra." + name).register(registry), value));
    }

    private void registerStorageGauge(String name, ToDoubleFunction<StorageStatistics> value) {
        registerGauge(name, () -> storage.map(value::applyAsDouble).orElse(Double.NaN));
    }

    private void registerStorageCounter(String name, ToDoubleFunction<StorageStatistics> value) {
        FunctionCounter.builder(
                        "kopra." + name,
                        this,
                        metrics -> metrics.storage.map(value::applyAsDouble).orElse(0.0))
                .register(registry);
    }

    private void registerGauge(String name, Supplier<Number> value) {
        Gauge.builder("kopra." + name, value).register(registry);
    }

    private PeerGauge createPeerGauge(String name, ToDoubleFunction<PeerStatus> value) {
        return new PeerGauge(MultiGauge.builder("kopra.peer." + name).register(registry), value);
    }

    private static int toNumber(boolean isTrue) {
        return isTrue ? 1 : 0;
    }
}
