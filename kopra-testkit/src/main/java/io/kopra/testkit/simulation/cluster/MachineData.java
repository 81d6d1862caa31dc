package io.kopra.testkit.simulation.cluster;

import io.kopra.api.proto.Member;
import io.kopra.api.proto.MemberState;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.environment.SyncWatermark;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.NodeRecord;
import io.kopra.core.proto.WalBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * What one machine's disks are known to hold, and the faults that destroy it. It tells a true report of data loss from a
 * false one, and tells the observers which batches a node that keeps its member id has lost.
 */
public final class MachineData {
    /** A crash-consistent copy of the disks. */
    public static final class Backup {
        private final int memberId;
        private final int lossCount;
        private final Runnable restoreDisk;
        private final Runnable restoreStore;

        private Backup(int memberId, int lossCount, Hardware hardware) {
            this.lossCount = lossCount;
            this.memberId = memberId;
            Runnable restoreFiles = hardware.disk.copyFiles();
            int clusterVersion = hardware.clusterVersion;
            restoreDisk = () -> {
                restoreFiles.run();
                hardware.clusterVersion = clusterVersion;
            };
            restoreStore = hardware.store.copyFlushedVersion();
        }
    }

    /** A copy of the disks and of the sync watermark, as in a snapshot of a virtual machine with its memory. */
    public record Snapshot(Backup disks, long watermarkRunId, long watermarkSequence) {}

    private enum Condition {
        INTACT,
        /** A fault may have destroyed synced data; the next recovery shows whether it has. */
        TAMPERED,
        /** Synced data is gone. A peer that has seen past it may make the node report that at any time. */
        MAY_REPORT_LOSS
    }

    private final SimulatedCluster cluster;
    private final Machine machine;
    private final Backup emptyDisks;
    private NodeRecord nodeRecord = NodeRecord.getDefaultInstance();
    private ShardMap shardMap = ShardMap.getDefaultInstance();
    /** The run id that the disk had when it lost batches, until a later run has verified the disk. */
    private @Nullable Long unverifiedRunId;

    private boolean isRestoredWithMemory;
    private boolean mayBeEvicted;
    private Condition condition = Condition.INTACT;
    private int lossCount;
    private long observedSequence;

    /** From sequence 1 on. */
    private final List<WalBatch> durableBatches = new ArrayList<>();

    MachineData(SimulatedCluster cluster, Machine machine) {
        this.cluster = cluster;
        this.machine = machine;
        emptyDisks = createBackup();
    }

    /** Returns the member id on the disk, or 0 if it is empty. */
    public int getMemberId() {
        return nodeRecord.getMemberId();
    }

    int getIncarnation() {
        return nodeRecord.getIncarnation();
    }

    /** Returns the map on the disk, which has no shards if the disk is empty. */
    public ShardMap getShardMap() {
        return shardMap;
    }

    /** Returns whether a fault may have destroyed votes that the node has not yet fetched from its peers. */
    boolean mayLackVotes() {
        recordVerification();
        return condition == Condition.TAMPERED || unverifiedRunId != null;
    }

    /** Must be called before the sync watermark is erased. */
    void recordVerification() {
        if (unverifiedRunId != null && unverifiedRunId != getRunId() && machine.hasSyncWatermark()) {
            unverifiedRunId = null;
        }
    }

    long getRunId() {
        return nodeRecord.getRunsCount() == 0
                ? 0
                : nodeRecord.getRunsList().getLast().getRunId();
    }

    /** Returns the sequence of the last batch whose sync callback has started or that a recovery has kept. */
    public long getObservedSequence() {
        return observedSequence;
    }

    void recordObservedSync(long sequence) {
        observedSequence = sequence;
    }

    public boolean isIntact() {
        return condition == Condition.INTACT;
    }

    public Backup createBackup() {
        return new Backup(getMemberId(), lossCount, machine.getHardware());
    }

    public Snapshot createSnapshot() {
        SyncWatermark watermark = machine.getHardware().watermark;
        return new Snapshot(createBackup(), watermark.getRunId(), watermark.getSyncedSequence());
    }

    /** Returns false if {@link #restoreBackup} would wipe the disks instead. */
    public boolean canRestore(Backup backup) {
        // A copy from before an earlier loss would bring lost batches back, which the observers cannot follow.
        return backup.memberId == getMemberId() && backup.lossCount == lossCount && getMemberId() != 0;
    }

    /** Each of these faults stops the process until the returned action runs. */
    public Runnable wipeDisks() {
        Runnable release = machine.killProcess();
        int memberId = getMemberId();
        ShardMap lostMap = shardMap;
        emptyDisks.restoreDisk.run();
        emptyDisks.restoreStore.run();
        nodeRecord = NodeRecord.getDefaultInstance();
        condition = Condition.INTACT;
        lossCount = 0;
        observedSequence = 0;
        durableBatches.clear();
        shardMap = ShardMap.getDefaultInstance();
        unverifiedRunId = null;
        if (memberId != 0) {
            cluster.getMembership().recordLoss(memberId, machine.getSite());
            cluster.getObserver().onDisksWiped(memberId);
            cluster.getLossTracker().recordLostVotes(memberId, lostMap, false);
        }
        return release;
    }

    /** With {@code keepsWatermark}, the host does not reboot. */
    public Runnable restoreBackup(Backup backup, boolean keepsWatermark) {
        if (!canRestore(backup)) {
            return wipeDisks();
        }
        return tamperWithDisks(keepsWatermark, () -> {
            backup.restoreDisk.run();
            backup.restoreStore.run();
        });
    }

    /** The node restarts with a watermark that matches its old disk, so it cannot detect the rollback by itself. */
    public Runnable restoreSnapshot(Snapshot snapshot) {
        Runnable release = restoreBackup(snapshot.disks, true);
        machine.getHardware().watermark.recordSync(snapshot.watermarkRunId, snapshot.watermarkSequence);
        isRestoredWithMemory = true;
        return release;
    }

    public Runnable flipWalBit(SeededRandom random) {
        return tamperWithDisks(false, () -> machine.getHardware().disk.flipBit(random));
    }

    public Runnable damageLastFrame(boolean keepsWatermark) {
        return tamperWithDisks(keepsWatermark, machine.getHardware().disk::damageLastFrame);
    }

    /** For a script that gives an empty node a member id whose data it does not have. */
    public void allowLossReport() {
        condition = Condition.MAY_REPORT_LOSS;
    }

    /** Lets the node set its intact data aside once a map has given its member up, as after a forced start of a peer. */
    public void allowEviction() {
        mayBeEvicted = true;
    }

    private Runnable tamperWithDisks(boolean keepsWatermark, Runnable damage) {
        Runnable release = keepsWatermark ? machine.killProcess() : machine.cutPower();
        damage.run();
        condition = Condition.TAMPERED;
        isRestoredWithMemory = false;
        cluster.getMembership().recordLoss(getMemberId(), machine.getSite());
        return release;
    }

    void recordDurableBatch(long sequence, WalBatch records) {
        if (sequence > durableBatches.size()) {
            durableBatches.add(records);
            nodeRecord = records.hasNodeRecord() ? records.getNodeRecord() : nodeRecord;
            MembershipHistory.listSavedMaps(records).forEach(cluster.getMembership()::recordSavedMap);
            cluster.getObserver().onBatchDurable(machine, sequence, records);
            for (ShardMap savedMap : MembershipHistory.listSavedMaps(records)) {
                cluster.getLossTracker().recordAdoptedMap(getMemberId(), shardMap, savedMap);
                shardMap = savedMap;
            }
        }
    }

    /** Compares a recovery with the batches that were durable, and records the unsynced ones that it has kept. */
    void checkRecovery(SortedMap<Long, WalBatch> replayedBatches, long recoveredSequence) {
        // A restored copy may hold an unsynced batch under the sequence that the node later gave to another one.
        long keptCount = replayedBatches.headMap(durableBatches.size() + 1L).entrySet().stream()
                .filter(batch -> !batch.getValue().equals(durableBatches.get((int) (batch.getKey() - 1))))
                .mapToLong(batch -> batch.getKey() - 1)
                .findFirst()
                .orElse(recoveredSequence);
        if (keptCount < durableBatches.size()) {
            Violation.requireTrue(
                    condition == Condition.TAMPERED,
                    "WAL durability",
                    "%s recovered through batch %d, but batch %d was durable",
                    machine,
                    keptCount,
                    durableBatches.size());
            discardBatchesAfter((int) keptCount);
        }
        replayedBatches.forEach(this::recordDurableBatch);
        observedSequence = recoveredSequence;
        if (lossCount > 0) {
            condition = Condition.MAY_REPORT_LOSS;
        } else if (condition == Condition.TAMPERED) {
            condition = Condition.INTACT;
            cluster.getMembership().cancelLoss(getMemberId());
        }
    }

    private void discardBatchesAfter(int keptCount) {
        if (keptCount == 0) {
            wipeDisks().run();
            throw new NodeProcess.Killed();
        }
        lossCount++;
        durableBatches.subList(keptCount, durableBatches.size()).clear();
        durableBatches.stream().filter(WalBatch::hasNodeRecord).forEach(batch -> nodeRecord = batch.getNodeRecord());
        durableBatches.forEach(
                batch -> MembershipHistory.listSavedMaps(batch).forEach(savedMap -> shardMap = savedMap));
        unverifiedRunId = getRunId();
        cluster.getObserver().onBatchesLost(machine, keptCount);
        cluster.getLossTracker().recordLostVotes(getMemberId(), shardMap, isRestoredWithMemory);
    }

    /** Sets the data aside and restarts the node, as the server does. */
    void handleDataLoss(String reason) {
        if (isIntact() && !isRetired() && !isEvicted()) {
            throw new Violation(
                    "false data loss", "%s reports a loss although its disk is intact: %s".formatted(machine, reason));
        }
        cluster.getObserver().onNotice("%s sets its data aside: %s".formatted(machine, reason));
        wipeDisks().run();
    }

    /** After a loss of maps, another node may have this member id. */
    private boolean isEvicted() {
        Member member = ShardRecords.findMemberById(cluster.getMembership().getLatestMap(), getMemberId());
        return mayBeEvicted
                && (member == null
                        || member.getIsAbandoned()
                        || cluster.getMembership().wasEvictedInAnyBranch(getMemberId())
                        || !cluster.getMachine(member).equals(machine));
    }

    /** A node may read its removal from the system group before any node has adopted that map, but not while it votes. */
    private boolean isRetired() {
        ShardMap shardMap = cluster.getMembership().getLatestMap();
        Member member = ShardRecords.findMemberById(shardMap, getMemberId());
        return cluster.isRetiring(machine)
                && (member == null || member.getState() == MemberState.LEAVING)
                && shardMap.getShardsList().stream()
                        .map(shard -> ShardRecords.getVoterId(shard, machine.getSite()))
                        .noneMatch(voterId -> voterId != ShardRecords.NO_MEMBER && voterId == getMemberId());
    }
}
