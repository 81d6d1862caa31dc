package io.kopra.verify.simulation.cluster;

import io.kopra.api.proto.Member;
import io.kopra.api.proto.MemberState;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.membership.ShardRecords;
import io.kopra.core.proto.NodeRecord;
import io.kopra.core.proto.WalBatch;
import java.util.List;
import java.util.Set;

/**
 * What one machine's disks are known to hold, and the faults that destroy it. It tells a true report of data loss from a
 * false one, and notices a node that runs on after a loss that it should have detected.
 */
public final class MachineData {
    /** A crash-consistent copy of the disks. */
    public static final class Backup {
        private final int memberId;
        private final Runnable restoreDisk;
        private final Runnable restoreStore;

        private Backup(int memberId, Hardware hardware) {
            this.memberId = memberId;
            restoreDisk = hardware.disk.copyFiles();
            restoreStore = hardware.store.copyFlushedVersion();
        }
    }

    private enum Condition {
        INTACT,
        /** A fault may have destroyed synced data; the next recovery shows whether it has. */
        TAMPERED,
        /** Synced data is gone, and every peer has seen past it. */
        MUST_REPORT_LOSS,
        /** A report of data loss is right, but none is due yet. */
        MAY_REPORT_LOSS
    }

    private final SimulatedCluster cluster;
    private final Machine machine;
    private final Backup emptyDisks;
    private NodeRecord nodeRecord = NodeRecord.getDefaultInstance();
    private Condition condition = Condition.INTACT;
    private long durableSequence;
    private WalBatch lastDurableBatch = WalBatch.getDefaultInstance();

    /** A restored copy may hold an unsynced batch under the sequence that the node later gave to another one. */
    private boolean isLastBatchReplaced;

    private boolean wipesUnseenLoss = true;

    MachineData(SimulatedCluster cluster, Machine machine) {
        this.cluster = cluster;
        this.machine = machine;
        emptyDisks = createBackup();
    }

    /** Returns the member id on the disk, or 0 if it is empty. */
    public int getMemberId() {
        return nodeRecord.getMemberId();
    }

    public boolean isIntact() {
        return condition == Condition.INTACT;
    }

    public Backup createBackup() {
        return new Backup(getMemberId(), machine.getHardware());
    }

    /** Each of these faults stops the process until the returned action runs. */
    public Runnable wipeDisks() {
        Runnable release = machine.killProcess();
        if (getMemberId() != 0) {
            cluster.getMembership().recordLoss(getMemberId(), machine.getSite());
        }
        emptyDisks.restoreDisk.run();
        emptyDisks.restoreStore.run();
        nodeRecord = NodeRecord.getDefaultInstance();
        condition = Condition.INTACT;
        durableSequence = 0;
        return release;
    }

    public Runnable restoreBackup(Backup backup) {
        if (backup.memberId != getMemberId() || getMemberId() == 0) {
            return wipeDisks();
        }
        return tamperWithDisks(() -> {
            backup.restoreDisk.run();
            backup.restoreStore.run();
        });
    }

    public Runnable flipWalBit(SeededRandom random) {
        return tamperWithDisks(() -> machine.getHardware().disk.flipBit(random));
    }

    /** By default, a loss that some peer has not seen is past the documented limit, and becomes a wipe. */
    public void keepUnseenLoss() {
        wipesUnseenLoss = false;
    }

    /** For a script that gives an empty node a member id whose data it does not have. */
    public void allowLossReport() {
        condition = Condition.MAY_REPORT_LOSS;
    }

    private Runnable tamperWithDisks(Runnable damage) {
        Runnable release = machine.cutPower();
        damage.run();
        condition = Condition.TAMPERED;
        cluster.getMembership().recordLoss(getMemberId(), machine.getSite());
        return release;
    }

    void recordDurableBatch(long sequence, WalBatch records) {
        if (condition == Condition.MUST_REPORT_LOSS) {
            throw new Violation("undetected data loss", machine + " writes batch %d after a loss".formatted(sequence));
        }
        isLastBatchReplaced |= sequence == durableSequence && !records.equals(lastDurableBatch);
        if (sequence > durableSequence) {
            durableSequence = sequence;
            lastDurableBatch = records;
            nodeRecord = records.hasNodeRecord() ? records.getNodeRecord() : nodeRecord;
            MembershipHistory.listSavedMaps(records).forEach(cluster.getMembership()::recordMap);
            cluster.getObserver().onBatchDurable(machine, sequence, records);
        }
    }

    void startRecovery() {
        isLastBatchReplaced = false;
        if (condition == Condition.MUST_REPORT_LOSS) {
            condition = Condition.TAMPERED;
        }
    }

    void checkRecoveredSequence(long recoveredSequence) {
        if (recoveredSequence == durableSequence && !isLastBatchReplaced) {
            if (condition == Condition.TAMPERED) {
                condition = Condition.INTACT;
                cluster.getMembership().cancelLoss(getMemberId());
            }
        } else if (condition != Condition.TAMPERED) {
            throw new Violation(
                    "WAL durability",
                    "%s recovered through batch %d, but batch %d was durable"
                            .formatted(machine, recoveredSequence, durableSequence));
        } else if (isSeenByAllPeers(recoveredSequence)) {
            condition = Condition.MUST_REPORT_LOSS;
        } else if (wipesUnseenLoss) {
            wipeDisks().run();
            throw new NodeProcess.Killed();
        } else {
            condition = Condition.MAY_REPORT_LOSS;
            durableSequence = recoveredSequence;
        }
    }

    private boolean isSeenByAllPeers(long recoveredSequence) {
        Set<Integer> peerIds = cluster.getMembership().listPeerIds(getMemberId());
        List<MachineData> peers = cluster.getMachines().stream()
                .map(Machine::getData)
                .filter(peer -> peerIds.contains(peer.getMemberId()))
                .toList();
        boolean isVoter = cluster.getMembership().getLatestMap().getShardsList().stream()
                .anyMatch(shard -> ShardRecords.getVoterId(shard, machine.getSite()) == getMemberId());
        return isVoter
                && peers.stream().allMatch(peer -> peer.isIntact() && peer.hasSeen(getMemberId(), recoveredSequence));
    }

    private boolean hasSeen(int memberId, long sequence) {
        return nodeRecord.getPeersList().stream()
                .anyMatch(record -> record.getMemberId() == memberId && record.getSyncedSequence() > sequence);
    }

    /** Sets the data aside and restarts the node, as the server does. */
    void handleDataLoss(String reason) {
        if (isIntact() && !isRetired()) {
            throw new Violation(
                    "false data loss", "%s reports a loss although its disk is intact: %s".formatted(machine, reason));
        }
        cluster.getObserver().onNotice("%s sets its data aside: %s".formatted(machine, reason));
        wipeDisks().run();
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
