package io.kopra.testkit.simulation.cluster;

import io.kopra.api.proto.Member;
import io.kopra.api.proto.MemberState;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.environment.SyncWatermark;
import io.kopra.core.model.MapBranches;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.NodeRecord;
import io.kopra.core.proto.WalBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What one machine's disks are known to hold, and the faults that destroy it. It tells a true report of data loss from a
 * false one, and tells the observers which batches a node that keeps its member id has lost.
 */
public final class MachineData {
    /** One sequence of WAL batches. A loss of batches ends it, and sets these fields. */
    private static final class WalHistory {
        List<WalBatch> batches = List.of();
        Runnable restoreObservers = () -> {};
    }

    /** A crash-consistent copy of the disks. */
    public static final class Backup {
        private final int memberId;
        private final WalHistory history;
        private final Runnable restoreDisk;
        private final Runnable restoreStore;

        private Backup(int memberId, WalHistory history, Hardware hardware) {
            this.history = history;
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

    /** The last delivered frame that has a map attached. */
    private Frame lastMapFrame = Frame.getDefaultInstance();

    private boolean isRestoredWithMemory;
    private boolean mayBeEvicted;
    private boolean isDeleted;
    /** An operator has selected a map that conflicts with the one on this disk. */
    private boolean isGivenUp;

    private Condition condition = Condition.INTACT;
    /** The earlier histories of this member id. */
    private final List<WalHistory> lostHistories = new ArrayList<>();

    private WalHistory history = new WalHistory();
    /** The lost history that a fault has put back on the disks, until a recovery has read it. */
    private @Nullable WalHistory returnedHistory;

    /** While a returned history is recovered: both it and the replaced one have started the incarnations after this. */
    private int sharedIncarnation = Integer.MAX_VALUE;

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

    private int getIncarnation() {
        return nodeRecord.getIncarnation();
    }

    /** Returns the last incarnation whose ballots are all from the history on the disk. */
    int getKeptIncarnation() {
        return Math.min(getIncarnation(), sharedIncarnation);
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

    void recordDeliveredFrame(Frame frame) {
        lastMapFrame = frame.hasShardMap() ? frame : lastMapFrame;
    }

    void recordObservedSync(long sequence) {
        observedSequence = sequence;
    }

    /** Returns whether the node has ever deleted its data, as a removed member. */
    public boolean isDeleted() {
        return isDeleted;
    }

    boolean isDiscarding() {
        return nodeRecord.hasPendingDiscard();
    }

    public boolean isIntact() {
        return condition == Condition.INTACT;
    }

    public Backup createBackup() {
        return new Backup(getMemberId(), Objects.requireNonNullElse(returnedHistory, history), machine.getHardware());
    }

    public Snapshot createSnapshot() {
        SyncWatermark watermark = machine.getHardware().watermark;
        return new Snapshot(createBackup(), watermark.getRunId(), watermark.getSyncedSequence());
    }

    /** Returns false if {@link #restoreBackup} would wipe the disks instead. */
    public boolean canRestore(Backup backup) {
        return backup.memberId == getMemberId()
                && (backup.history.equals(history) || lostHistories.contains(backup.history))
                && getMemberId() != 0;
    }

    /** Each of these faults stops the process until the returned action runs. */
    public Runnable wipeDisks() {
        return wipeDisks(WipeCause.FAULT);
    }

    private Runnable wipeDisks(WipeCause cause) {
        Runnable release = machine.killProcess();
        int memberId = getMemberId();
        if (memberId != 0) {
            cluster.getObserver().onDisksWiped(machine, cause);
        }
        ShardMap lostMap = shardMap;
        emptyDisks.restoreDisk.run();
        emptyDisks.restoreStore.run();
        nodeRecord = NodeRecord.getDefaultInstance();
        condition = Condition.INTACT;
        isGivenUp = false;
        lostHistories.clear();
        history = new WalHistory();
        returnedHistory = null;
        sharedIncarnation = Integer.MAX_VALUE;
        observedSequence = 0;
        durableBatches.clear();
        shardMap = ShardMap.getDefaultInstance();
        unverifiedRunId = null;
        if (memberId != 0) {
            cluster.getMembership().recordLoss(memberId, machine.getSite());
            cluster.getLossTracker().recordWipedDisk(memberId, lostMap, cause);
        }
        return release;
    }

    /** The copy may have batches that an earlier fault has removed. With {@code keepsWatermark}, the host does not reboot. */
    public Runnable restoreBackup(Backup backup, boolean keepsWatermark) {
        if (!canRestore(backup)) {
            return wipeDisks();
        }
        return tamperWithDisks(keepsWatermark, () -> {
            backup.restoreDisk.run();
            backup.restoreStore.run();
            returnedHistory = backup.history.equals(history) ? null : backup.history;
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

    void recordConflictingSelection() {
        isGivenUp = true;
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
            if (records.getNodeRecord().hasPendingDiscard() && !nodeRecord.hasPendingDiscard() && !isIntact()) {
                cluster.getLossTracker().recordOldDiskDiscard(getMemberId(), shardMap);
            }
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
        boolean hasReturnedHistory = returnedHistory != null;
        if (returnedHistory != null) {
            switchHistory(returnedHistory);
        }
        // A restored copy may hold an unsynced batch under the sequence that the node later gave to another one.
        long keptCount = replayedBatches.headMap(durableBatches.size() + 1L).entrySet().stream()
                .filter(batch -> !batch.getValue().equals(durableBatches.get((int) (batch.getKey() - 1))))
                .mapToLong(batch -> batch.getKey() - 1)
                .findFirst()
                .orElse(recoveredSequence);
        if (keptCount < durableBatches.size() || hasReturnedHistory) {
            Violation.requireTrue(
                    condition == Condition.TAMPERED,
                    "WAL durability",
                    "%s recovered through batch %d, but batch %d was durable",
                    machine,
                    keptCount,
                    durableBatches.size());
            discardBatchesAfter((int) Math.min(keptCount, durableBatches.size()));
        }
        replayedBatches.forEach(this::recordDurableBatch);
        observedSequence = recoveredSequence;
        if (!lostHistories.isEmpty()) {
            condition = Condition.MAY_REPORT_LOSS;
        } else if (condition == Condition.TAMPERED) {
            condition = Condition.INTACT;
            cluster.getMembership().cancelLoss(getMemberId());
        }
    }

    /** Replaces the durable batches with all those of {@code returned}. */
    private void switchHistory(WalHistory returned) {
        int firstDifferentIndex = Arrays.mismatch(durableBatches.toArray(), returned.batches.toArray());
        int sharedCount = firstDifferentIndex < 0 ? durableBatches.size() : firstDifferentIndex;
        int incarnation = durableBatches.subList(0, sharedCount).stream()
                .mapToInt(batch -> batch.getNodeRecord().getIncarnation())
                .reduce(0, Math::max);
        sharedIncarnation = getIncarnation() > incarnation ? incarnation : Integer.MAX_VALUE;
        endHistory();
        cluster.getObserver().onBatchesLost(machine, sharedCount);
        durableBatches.clear();
        durableBatches.addAll(returned.batches);
        returned.restoreObservers.run();
        returnedHistory = null;
    }

    private void endHistory() {
        history.batches = List.copyOf(durableBatches);
        history.restoreObservers = cluster.getObserver().captureDiskState(machine);
        lostHistories.add(history);
        history = new WalHistory();
    }

    private void discardBatchesAfter(int keptCount) {
        if (keptCount == 0) {
            wipeDisks().run();
            throw new NodeProcess.Killed();
        }
        endHistory();
        durableBatches.subList(keptCount, durableBatches.size()).clear();
        durableBatches.stream().filter(WalBatch::hasNodeRecord).forEach(batch -> nodeRecord = batch.getNodeRecord());
        durableBatches.forEach(
                batch -> MembershipHistory.listSavedMaps(batch).forEach(savedMap -> shardMap = savedMap));
        unverifiedRunId = getRunId();
        cluster.getObserver().onBatchesLost(machine, keptCount);
        cluster.getLossTracker().recordLostVotes(getMemberId(), shardMap, isRestoredWithMemory);
        sharedIncarnation = Integer.MAX_VALUE;
    }

    /** Sets the data aside and restarts the node, as the server does. */
    void handleDataLoss(String reason) {
        discardData(classifySetAside(), "sets its data aside", reason);
    }

    /** Like {@link #handleDataLoss}, when the storage engine cannot read the disk. */
    void handleDataDamage(String reason) {
        discardData(WipeCause.FAULT, "sets its data aside", reason);
    }

    /** Deletes the data of a removed member and restarts the node, as the server does. */
    void handleRemoval(String reason) {
        isDeleted = true;
        discardData(WipeCause.DELETION, "deletes its data", reason);
    }

    private WipeCause classifySetAside() {
        if (isGivenUp || cluster.getLossTracker().isGivenUp(getMemberId())) {
            return WipeCause.COMMAND;
        }
        return isIntact() || cluster.countsAllDisks() ? WipeCause.SET_ASIDE : WipeCause.EXCUSED_SET_ASIDE;
    }

    private void discardData(WipeCause cause, String action, String reason) {
        if (isIntact() && !isRetired() && !isEvicted() && !hasLeftShardInLostBranch()) {
            throw new Violation(
                    "false data loss", "%s reports a loss although its disk is intact: %s".formatted(machine, reason));
        }
        cluster.getObserver().onNotice("%s %s: %s (%s)".formatted(machine, action, reason, cause));
        wipeDisks(cause).run();
    }

    /** The node has stopped voting in a shard for a map that a fault has lost, and the surviving map names it as a voter. */
    private boolean hasLeftShardInLostBranch() {
        ShardMap latestMap = cluster.getMembership().getLatestMap();
        return cluster.getMembership().hasPermittedMapLoss()
                && !MapBranches.descendsFrom(latestMap, shardMap)
                && IntStream.range(0, shardMap.getShardsCount())
                        .anyMatch(shard -> isVoter(latestMap.getShards(shard)) && !isVoter(shardMap.getShards(shard)));
    }

    private boolean isVoter(Shard record) {
        return ShardRecords.getVoterId(record, machine.getSite()) == getMemberId();
    }

    /** After a loss of maps, another node may have this member id. */
    private boolean isEvicted() {
        Member member = ShardRecords.findMemberById(cluster.getMembership().getLatestMap(), getMemberId());
        return mayBeEvicted
                && (member == null
                        || member.getIsAbandoned()
                        || cluster.getMembership().isEvictedByAttachedMap(lastMapFrame, getMemberId())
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
