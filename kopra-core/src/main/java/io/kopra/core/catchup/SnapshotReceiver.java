package io.kopra.core.catchup;

import com.google.protobuf.ByteString;
import io.kopra.api.HistoryIds;
import io.kopra.api.Limits;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.environment.ReadMode;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.model.HistoryChain;
import io.kopra.core.model.Placements;
import io.kopra.core.model.SiteSets;
import io.kopra.core.paxos.Learner;
import io.kopra.core.paxos.Retention;
import io.kopra.core.proto.Entry;
import io.kopra.core.proto.GroupRecord;
import io.kopra.core.proto.SnapshotChunk;
import io.kopra.core.proto.SnapshotRequest;
import io.kopra.core.replica.ActiveGroups;
import io.kopra.core.replica.BatchWriter;
import io.kopra.core.replica.GroupMessenger;
import io.kopra.core.replica.LocalVoter;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaLog;
import io.kopra.core.replica.StoreKeys;
import io.kopra.core.runtime.ByteBudget;
import io.kopra.core.runtime.EventCounts;
import io.kopra.core.runtime.NodeRuntime;
import io.kopra.core.wire.TransferChunk;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Builds the rows of a full replica that has none, while it goes on voting and learning entries.
 *
 * <p>Chunks may come from different positions and different sources. After each chunk, the receiver applies the entries
 * that it has committed since the previous one. Effects are idempotent, so that brings every range received so far to
 * its own commit position. The receiver asks for one chunk at a time, which sets the pace. It reserves the
 * memory of each chunk before it asks.
 */
public final class SnapshotReceiver {
    /** Most groups fit in the first chunk, so many transfers can run at once. */
    private static final int FIRST_CHUNK_BYTES = 64 << 10;

    static final int LARGE_CHUNK_BYTES = 2 << 20;
    private static final int MAX_TRANSFERS = 512;
    private static final int MAX_LARGE_TRANSFERS = 8;

    /** A chunk is on the heap compressed and decoded. */
    private static final int COPY_COUNT = 2;

    /** A transfer that a full disk has stopped is kept at least this long, which limits how often it is repeated. */
    private static final int MIN_PAUSE_LEASES = 16;

    private record ReceivedChunk(SnapshotChunk message, TransferChunk records) {}

    private record BufferedEntry(ByteString effects, long previousHistoryId) {}

    private static final class Transfer {
        final long id;
        /** The entries after {@link #position}. */
        final List<BufferedEntry> bufferedEntries = new ArrayList<>();

        long bufferedBytes;
        ByteString nextKey = ByteString.EMPTY;
        /** The position to which the rows below {@link #nextKey} have been brought. */
        long position;
        /** The history id of {@link #position}, or {@link HistoryIds#NONE} if it is unknown. */
        long historyId;
        /** A chunk that is ahead of this replica's commit position. */
        @Nullable
        ReceivedChunk waitingChunk;

        int failedSites;
        int sourceSite;
        long requestNanos;
        boolean isLarge;

        /** The source has reported that the next chunk does not fit in a small reservation. */
        boolean hasLargeRow;

        /** Held from the request for a chunk until that is applied. A chunk that arrives without it is dropped. */
        ByteBudget.@Nullable Reservation reservation;

        /** The transfer waits for its reservation, the pacer or a worker, and so has no timeout. */
        boolean isWaiting;

        /** A source in {@link #failedSites} may still answer. */
        boolean isOverdue;

        final long startNanos;
        long lastChunkNanos;

        Transfer(long id, long position, long startNanos) {
            this.id = id;
            this.position = position;
            this.startNanos = startNanos;
        }
    }

    private final NodeRuntime runtime;
    private final LocalVoter localVoter;
    private final GroupMessenger groupMessenger;
    private final BatchWriter batches;
    private final ReplicaLog replicaLog;
    private final Learner learner;
    private final Retention retention;
    private final BulkPacer pacer;
    private final ByteBudget chunkBudget;
    private final ActiveGroups<Transfer> transfers = new ActiveGroups<>();
    private int largeTransferCount;
    private long bufferedBytes;

    public SnapshotReceiver(
            NodeRuntime runtime,
            LocalVoter localVoter,
            GroupMessenger groupMessenger,
            BatchWriter batches,
            ReplicaLog replicaLog,
            Learner learner,
            Retention retention,
            BulkPacer pacer) {
        this.runtime = runtime;
        this.localVoter = localVoter;
        this.groupMessenger = groupMessenger;
        this.batches = batches;
        this.replicaLog = replicaLog;
        this.learner = learner;
        this.retention = retention;
        this.pacer = pacer;
        chunkBudget = new ByteBudget(runtime.settings().capacity().getTransferBytes());
        replicaLog.addCommitListener(this::bufferEntry);
    }

    boolean hasCapacity() {
        return transfers.getGroupCount() < MAX_TRANSFERS;
    }

    void startTransfer(Replica replica) {
        if (findTransfer(replica) == null && replica.needsRows() && !replica.hasRejectedRows()) {
            Transfer transfer =
                    new Transfer(runtime.requestIds().allocateId(), replica.getCommitPosition(), runtime.getNowNanos());
            transfer.historyId = replica.createHistoryPoint().getHistoryId();
            transfers.putState(replica, transfer);
            requestChunk(replica, transfer);
        }
    }

    private void bufferEntry(Replica replica, Entry entry) {
        Transfer transfer = replica.hasRows() ? null : transfers.findState(replica);
        if (transfer != null && bufferedBytes < runtime.settings().capacity().getTransferBytes()) {
            transfer.bufferedEntries.add(new BufferedEntry(entry.getEffects(), entry.getPreviousHistoryId()));
            long byteCount = (long) entry.getEffects().size() + Limits.ROW_OVERHEAD_BYTES;
            transfer.bufferedBytes += byteCount;
            bufferedBytes += byteCount;
        }
    }

    /** Returns the group's transfer, after dropping it if the rows are not needed, or an entry has been missed or does not follow them. */
    private @Nullable Transfer findTransfer(Replica replica) {
        Transfer transfer = transfers.findState(replica);
        if (transfer == null) {
            return null;
        }
        if (replica.needsRows()
                && localVoter.findVoters(replica) != null
                && transfer.position + transfer.bufferedEntries.size() == replica.getCommitPosition()
                && !conflictsWithLog(replica, transfer, transfer.position, transfer.historyId)) {
            return transfer;
        }
        removeTransfer(replica, transfer);
        if (!transfer.nextKey.isEmpty() && !replica.hasRows()) {
            replicaLog.logRecord(replica, GroupRecord.newBuilder().setDropsRows(true));
        }
        return null;
    }

    /** Returns whether rows with {@code historyId} at {@code position}, which the transfer has reached, are from another side of a fork. */
    private static boolean conflictsWithLog(Replica replica, Transfer transfer, long position, long historyId) {
        List<BufferedEntry> entries = transfer.bufferedEntries;
        int nextIndex = (int) (position - transfer.position);
        long loggedId = transfer.historyId;
        if (nextIndex < entries.size()) {
            loggedId = entries.get(nextIndex).previousHistoryId();
        } else if (!entries.isEmpty()) {
            loggedId = HistoryChain.getHistoryId(position, replica.getState());
        }
        return replica.checksForks() && HistoryChain.areDifferent(loggedId, historyId);
    }

    /** Deletes what a transfer may have stored at a site that is no longer full, also before a restart. */
    public void dropPartialRows(Replica replica) {
        if (!replica.hasRows()
                && !replica.needsRows()
                && !replica.hasRejectedRows()
                && isVoting(replica)
                && findTransfer(replica) == null) {
            replicaLog.logRecord(replica, GroupRecord.newBuilder().setDropsRows(true));
        }
    }

    /**
     * Called on a full disk, where no delete reaches the rows of a transfer. Drops them if the group has changed since their
     * last chunk, or a restart has ended the transfer. It starts again when there is space.
     */
    void dropOutdatedRows(Replica replica) {
        Transfer transfer = findTransfer(replica);
        if (transfer != null && hasStoredChunk(transfer)) {
            long minPauseNanos = Math.max(
                    MIN_PAUSE_LEASES * runtime.intervals().leaseNanos(), transfer.lastChunkNanos - transfer.startNanos);
            if ((replica.getMark() != null || replica.getCommitPosition() > transfer.position)
                    && runtime.getNowNanos() - transfer.lastChunkNanos > minPauseNanos) {
                removeTransfer(replica, transfer);
                replicaLog.logRecord(replica, GroupRecord.newBuilder().setDropsRows(true));
            }
        } else if (replica.needsRows() && !replica.hasRejectedRows() && replica.countUnwrittenEffects() == 0) {
            ByteString groupKey = replica.getGroupKey();
            replica.addPin();
            runtime.queryStore(snapshot -> hasStoredRow(snapshot, groupKey), hasRow -> {
                replica.removePin();
                if (hasRow && replica.needsRows() && isVoting(replica) && !hasStoredChunk(findTransfer(replica))) {
                    replicaLog.logRecord(replica, GroupRecord.newBuilder().setDropsRows(true));
                }
            });
        }
    }

    private static boolean hasStoredChunk(@Nullable Transfer transfer) {
        return transfer != null && !transfer.nextKey.isEmpty();
    }

    private static boolean hasStoredRow(StoreSnapshot snapshot, ByteString groupKey) {
        List<ByteString> keys = new ArrayList<>();
        snapshot.scanRows(groupKey, ByteString.EMPTY, StoreKeys.GROUP_END, false, ReadMode.UNCACHED, (key, _) -> {
            keys.add(key);
            return false;
        });
        return !keys.isEmpty();
    }

    /** Otherwise a shard copy or a resync may be storing rows for a later placement. */
    private boolean isVoting(Replica replica) {
        return localVoter.findVoters(replica) != null && localVoter.topology().isDiskVerified();
    }

    private void removeTransfer(Replica replica, Transfer transfer) {
        largeTransferCount -= transfer.isLarge ? 1 : 0;
        bufferedBytes -= transfer.bufferedBytes;
        transfers.removeState(replica);
        releaseReservation(transfer);
    }

    /** The store's queue holds an applied chunk until it is written. */
    private void releaseReservation(Transfer transfer) {
        if (transfer.reservation != null) {
            batches.runAfterWrite(transfer.reservation::releaseBytes);
            transfer.reservation = null;
        }
    }

    private void reserveChunk(Replica replica, Transfer transfer) {
        if (!transfer.isLarge && !transfer.nextKey.isEmpty() && largeTransferCount < MAX_LARGE_TRANSFERS) {
            transfer.isLarge = true;
            largeTransferCount++;
        }
        transfer.isWaiting = true;
        int maxChunkBytes = isLargeChunk(transfer) ? LARGE_CHUNK_BYTES + Limits.MAX_VALUE_BYTES : 2 * FIRST_CHUNK_BYTES;
        chunkBudget.reserveBytes((long) COPY_COUNT * maxChunkBytes, reservation -> {
            transfer.isWaiting = false;
            if (transfer.equals(findTransfer(replica))) {
                transfer.reservation = reservation;
                requestChunk(replica, transfer);
            } else {
                reservation.releaseBytes();
            }
        });
    }

    private static boolean isLargeChunk(Transfer transfer) {
        return transfer.isLarge || transfer.hasLargeRow;
    }

    private void requestChunk(Replica replica, Transfer transfer) {
        VoterSet voters = localVoter.getVoters(replica);
        int liveSites = SiteSets.remove(voters.getLiveSites(), localVoter.getSite());
        int sources = liveSites & ~transfer.failedSites;
        int rowSites = sources & Placements.getRowSites(replica.getPlacement());
        transfer.requestNanos = runtime.getNowNanos();
        if (sources == 0 || batches.isBacklogged() || runtime.isDiskFull()) {
            if (!transfer.isOverdue) {
                releaseReservation(transfer);
            }
            transfer.isOverdue = false;
            transfer.failedSites = 0;
            transfer.sourceSite = localVoter.getSite();
            return;
        }
        if (transfer.reservation == null) {
            reserveChunk(replica, transfer);
            return;
        }
        transfer.sourceSite = voters.findNearestSite(localVoter.getSite(), rowSites == 0 ? sources : rowSites);
        SnapshotRequest.Builder request = SnapshotRequest.newBuilder()
                .setTransferId(transfer.id)
                .setStartKey(transfer.nextKey)
                .setMinPosition(transfer.position)
                .setAcceptsLargeRow(isLargeChunk(transfer))
                .setMaxBytes(isLargeChunk(transfer) ? LARGE_CHUNK_BYTES : FIRST_CHUNK_BYTES);
        groupMessenger.sendMessage(
                replica,
                transfer.sourceSite,
                true,
                replica.createMessage().setSnapshotRequest(request).build());
    }

    public void handleChunk(Replica replica, int site, SnapshotChunk chunk) {
        Transfer transfer = findWaitingTransfer(replica, chunk);
        if (transfer == null || transfer.reservation == null || transfer.isWaiting) {
            return;
        }
        if (chunk.getHasLargeRow()) {
            if (!isLargeChunk(transfer)) {
                transfer.hasLargeRow = true;
                releaseReservation(transfer);
                requestChunk(replica, transfer);
            }
            return;
        }
        String groupId = replica.getGroupId();
        // A refusal takes no memory, and must not make the transfer drop a chunk from another source.
        transfer.isWaiting = !chunk.getIsRefused();
        runtime.environment()
                .workers()
                .submitJob(() -> Optional.ofNullable(SnapshotChunks.decodeChunk(groupId, chunk)), records -> {
                    transfer.isWaiting &= chunk.getIsRefused();
                    handleDecodedChunk(replica, site, chunk, records.orElse(null));
                });
    }

    /** Returns the transfer whose next chunk is {@code chunk}. A replica stays cached while it has a transfer. */
    private @Nullable Transfer findWaitingTransfer(Replica replica, SnapshotChunk chunk) {
        Transfer transfer = findTransfer(replica);
        boolean isWaiting = transfer != null
                && transfer.id == chunk.getTransferId()
                && transfer.nextKey.equals(chunk.getStartKey())
                && transfer.waitingChunk == null;
        return isWaiting ? transfer : null;
    }

    /** {@code records} is null if the chunk is a refusal, or is damaged. */
    private void handleDecodedChunk(Replica replica, int site, SnapshotChunk chunk, @Nullable TransferChunk records) {
        Transfer transfer = findWaitingTransfer(replica, chunk);
        if (transfer == null) {
            return;
        }
        if (records == null) {
            if (site == transfer.sourceSite && !transfer.isWaiting) {
                transfer.failedSites |= SiteSets.of(site);
                requestChunk(replica, transfer);
            }
        } else if (chunk.getPosition() >= transfer.position) {
            transfer.waitingChunk = new ReceivedChunk(chunk, records);
            transfer.sourceSite = site;
            if (chunk.getPosition() > replica.getCommitPosition()) {
                learner.fetchEntries(replica, site);
            }
            advanceTransfer(replica);
        }
    }

    /** Applies the waiting chunk once this replica has committed its position. */
    public void advanceTransfer(Replica replica) {
        Transfer transfer = findTransfer(replica);
        ReceivedChunk received = transfer == null ? null : transfer.waitingChunk;
        if (transfer == null || received == null || received.message().getPosition() > replica.getCommitPosition()) {
            return;
        }
        SnapshotChunk chunk = received.message();
        long chunkHistoryId = HistoryChain.getHistoryId(chunk.getPosition(), chunk.getState());
        if (conflictsWithLog(replica, transfer, chunk.getPosition(), chunkHistoryId)) {
            removeTransfer(replica, transfer);
            replicaLog.reportForkSuspicion(replica);
            return;
        }
        replicaLog.logTransfer(received.records(), _ -> replica);
        GroupRecord.Builder record = GroupRecord.newBuilder();
        transfer.bufferedEntries.forEach(entry -> record.addSnapshotEffects(entry.effects()));
        transfer.historyId = transfer.bufferedEntries.isEmpty()
                ? chunkHistoryId
                : HistoryChain.getHistoryId(replica.getCommitPosition(), replica.getState());
        transfer.bufferedEntries.clear();
        bufferedBytes -= transfer.bufferedBytes;
        transfer.bufferedBytes = 0;
        transfer.hasLargeRow = false;
        transfer.isOverdue = false;
        releaseReservation(transfer);
        transfer.position = replica.getCommitPosition();
        transfer.waitingChunk = null;
        transfer.nextKey = chunk.getNextKey();
        transfer.lastChunkNanos = runtime.getNowNanos();
        if (!transfer.nextKey.isEmpty()) {
            replicaLog.logRecord(replica, record);
            transfer.isWaiting = true;
            pacer.acquireBytes(received.records().sizeBytes(), () -> {
                transfer.isWaiting = false;
                if (transfer.equals(findTransfer(replica))) {
                    requestChunk(replica, transfer);
                }
            });
            return;
        }
        removeTransfer(replica, transfer);
        record.setInstalledState(chunk.getPosition() == transfer.position ? chunk.getState() : replica.getState());
        replicaLog.logRecord(replica, record);
        runtime.countEvent(EventCounts.Event.INSTALLED_SNAPSHOTS);
        retention.queryApplied(replica);
    }

    /** Asks another source for each chunk that is overdue. Called once per tick. */
    public void retryTransfers() {
        transfers.visitStates((replica, transfer) -> {
            boolean isRequested = transfer.sourceSite != localVoter.getSite();
            long timeoutNanos = isRequested ? 2 * runtime.intervals().leaseNanos() : 0;
            if (findTransfer(replica) != null
                    && !transfer.isWaiting
                    && runtime.getNowNanos() - transfer.requestNanos > timeoutNanos) {
                transfer.isOverdue |= isRequested;
                transfer.failedSites |= SiteSets.of(transfer.sourceSite);
                transfer.waitingChunk = null;
                requestChunk(replica, transfer);
            }
        });
    }
}
