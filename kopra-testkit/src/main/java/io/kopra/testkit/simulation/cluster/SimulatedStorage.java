package io.kopra.testkit.simulation.cluster;

import io.kopra.core.environment.Storage;
import io.kopra.core.environment.StorageBatch;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.StoreWrite;
import io.kopra.core.proto.WalBatch;
import io.kopra.storage.DiskFullException;
import io.kopra.storage.StallDetector;
import io.kopra.storage.StorageEngine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Drives the production storage engine in steps, where the server uses a WAL thread and a store thread. */
final class SimulatedStorage implements Storage {
    private static final long MIN_DELAY_NANOS = 20_000;

    private record Submission(StorageBatch batch, Runnable onSynced, Runnable onWritten) {}

    private final Machine machine;
    private final Hardware hardware;
    private final NodeProcess process;
    private final SeededRandom random;
    private final ClusterSettings.Latency latency;
    private final StorageEngine engine;
    private final List<Submission> unappended = new ArrayList<>();
    private final List<Submission> unapplied = new ArrayList<>();
    private final StallDetector stallDetector = new StallDetector();
    private boolean isAppending;
    private long applyCount;

    SimulatedStorage(SimulatedCluster cluster, Machine machine, NodeProcess process) throws IOException {
        this.machine = machine;
        this.hardware = machine.getHardware();
        this.process = process;
        this.random = cluster.getRandom();
        this.latency = cluster.getSettings().latency();
        this.engine = StorageEngine.open(
                hardware.disk, hardware.store, cluster.getSettings().wal(), random.nextLong());
    }

    @Override
    public long replayWal(BatchReplayer replayer) {
        try {
            // A batch that was never reported as synced is durable only if this recovery completes.
            SortedMap<Long, WalBatch> replayedBatches = new TreeMap<>();
            BatchReplayer recordingReplayer = new BatchReplayer() {
                @Override
                public List<StoreWrite> replayBatch(long sequence, WalBatch records) {
                    replayedBatches.put(sequence, records);
                    return replayer.replayBatch(sequence, records);
                }

                @Override
                public void prefetchBatch(WalBatch records) {
                    replayer.prefetchBatch(records);
                }
            };
            long lastSequence = engine.replayWal(recordingReplayer, Runnable::run);
            machine.getData().checkRecovery(replayedBatches, lastSequence);
            return lastSequence;
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    @Override
    public void submitBatch(StorageBatch batch, Runnable onSynced, Runnable onWritten) {
        unappended.add(new Submission(batch, onSynced, onWritten));
        scheduleAppend();
    }

    @Override
    public StoreSnapshot acquireSnapshot() {
        return hardware.store.acquireSnapshot();
    }

    @Override
    public int getClusterVersion() {
        return hardware.clusterVersion;
    }

    @Override
    public void saveClusterVersion(int version) {
        hardware.clusterVersion = version;
    }

    @Override
    public boolean isDiskFull() {
        return hardware.fullDisk.isSuspended();
    }

    /** Maintenance runs only after a write, so the engine does not notice new space by itself. */
    @Override
    public long getWalCapacityBytes() {
        return hardware.disk.isExhausted() ? engine.computeWalCapacityBytes(0) : Long.MAX_VALUE;
    }

    @Override
    public long getStoredBytes() {
        return hardware.storedBytes;
    }

    @Override
    public long getFreeBytes() {
        return hardware.freeBytes;
    }

    @Override
    public long getSpareBytes() {
        return hardware.spareBytes;
    }

    /** The simulated checkpoints run within the other steps, and so never stop by themselves. */
    @Override
    public String describeStall(long nowNanos) {
        return stallDetector.describeStall(
                new StallDetector.Progress(!unapplied.isEmpty(), applyCount, nowNanos, 0), nowNanos);
    }

    private void scheduleAppend() {
        if (!isAppending && !unappended.isEmpty()) {
            isAppending = true;
            process.scheduleTask(MIN_DELAY_NANOS, this::appendBatches);
        }
    }

    private void appendBatches() throws IOException {
        List<Submission> submissions = List.copyOf(unappended);
        try {
            engine.appendBatches(listBatches(submissions));
        } catch (DiskFullException _) {
            runMaintenance();
            process.scheduleTask(latency.maxRoundTripNanos(), this::appendBatches);
            return;
        }
        unappended.clear();
        long delayNanos = drawDelayNanos(latency.maxSyncNanos()) + hardware.slowSync.drawDelayNanos(random);
        process.scheduleTask(delayNanos, hardware.hungSync, () -> syncBatches(submissions));
    }

    private void syncBatches(List<Submission> submissions) throws IOException {
        engine.syncWal();
        if (unapplied.isEmpty()) {
            process.scheduleTask(drawDelayNanos(latency.maxApplyNanos()), hardware.hungStore, this::applyBatches);
        }
        for (Submission submission : submissions) {
            machine.getData().recordDurableBatch(submission.batch.sequence(), submission.batch.records());
            process.postEvent(() -> {
                machine.getData().recordObservedSync(submission.batch.sequence());
                submission.onSynced.run();
            });
            unapplied.add(submission);
        }
        isAppending = false;
        scheduleAppend();
    }

    private void applyBatches() throws IOException {
        applyCount++;
        engine.applyBatches(listBatches(unapplied));
        unapplied.forEach(submission -> process.postEvent(submission.onWritten));
        unapplied.clear();
        runMaintenance();
    }

    private void runMaintenance() throws IOException {
        if (random.drawChance(0.3)) {
            hardware.store.runMaintenance();
        }
        engine.runMaintenance();
    }

    private long drawDelayNanos(long maxDelayNanos) {
        return random.drawLogUniform(MIN_DELAY_NANOS, maxDelayNanos);
    }

    private static List<StorageBatch> listBatches(List<Submission> submissions) {
        return submissions.stream().map(Submission::batch).toList();
    }
}
