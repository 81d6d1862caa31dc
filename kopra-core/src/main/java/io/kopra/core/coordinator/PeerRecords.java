package io.kopra.core.coordinator;

import io.kopra.core.cluster.Topology;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.NodeRecord;
import io.kopra.core.proto.PeerRecord;
import io.kopra.core.proto.PeerRecordOrBuilder;
import io.kopra.core.replica.BatchWriter;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/** The node's durable record, which holds what it must remember of each peer across a restart. */
public final class PeerRecords {
    private final BatchWriter batches;
    private final Topology topology;
    private NodeRecord identity;
    private final Map<Integer, PeerRecord.Builder> records = new TreeMap<>();
    private Map<Integer, PeerRecord> durableRecords = new HashMap<>();
    private boolean isChanged;
    private int discardCount;

    public PeerRecords(BatchWriter batches, Topology topology, NodeRecord nodeRecord) {
        this.batches = batches;
        this.topology = topology;
        identity = nodeRecord.toBuilder().clearPeers().build();
        for (PeerRecord record : nodeRecord.getPeersList()) {
            records.put(record.getMemberId(), record.toBuilder());
            durableRecords.put(record.getMemberId(), record);
        }
    }

    public PeerRecord getRecord(int memberId) {
        return getBuilder(memberId).build();
    }

    /** Returns the progress that the disk of the member in {@code record} must hold. */
    public static PeerRecord getRequiredProgress(PeerRecord record) {
        return record.hasPreResyncRecord() ? record.getPreResyncRecord() : record;
    }

    /** Like {@link #getRecord}, with no copy. */
    public PeerRecordOrBuilder getRecordView(int memberId) {
        return getBuilder(memberId);
    }

    PeerRecord getDurableRecord(int memberId) {
        return durableRecords.getOrDefault(memberId, PeerRecord.getDefaultInstance());
    }

    /**
     * Returns whether this node durably refuses the peer's incarnations before {@code incarnation}. Every accept of
     * theirs is then synced and listed, because the record was saved after it.
     */
    boolean hasFencedEarlierIncarnations(int memberId, int incarnation) {
        return getDurableRecord(memberId).getIncarnation() >= incarnation;
    }

    /** Returns the latest incarnation of the member that this node has admitted, or 0. */
    public int getIncarnation(int memberId) {
        PeerRecord.Builder record = records.get(memberId);
        return record == null ? 0 : record.getIncarnation();
    }

    /** Returns the id of the incarnation that {@link #getIncarnation} returns, or 0. */
    public long getRunId(int memberId) {
        PeerRecord.Builder record = records.get(memberId);
        return record == null ? 0 : record.getRunId();
    }

    /** Notes that the marks for the peer's changes through {@code cursor} are in the WAL, or in its open batch. */
    void advanceCursor(int memberId, long cursor) {
        PeerRecord.Builder record = getBuilder(memberId);
        if (cursor > record.getCursor()) {
            record.setCursor(cursor);
            isChanged = true;
        }
    }

    /** Like {@link #advanceCursor}, for the peer's backlog. */
    void advanceBacklogCursor(int memberId, long cursor) {
        getBuilder(memberId).setBacklogCursor(cursor);
        isChanged = true;
    }

    /**
     * Notes how far the sender of {@code frame} has got, so that a rollback of its disk can be detected. Returns false,
     * and keeps the record, if that is of another incarnation.
     */
    public boolean tryNoteProgress(Frame frame) {
        PeerRecord.Builder record = getBuilder(frame.getSenderMemberId());
        if (record.getRunId() == 0) {
            startRecord(record, frame);
        } else if (record.getRunId() != frame.getSenderRunId()) {
            return false;
        } else if (record.hasPreResyncRecord() && !frame.getIsSenderResyncing()) {
            startRecord(record, frame);
        } else if (frame.getSyncedSequence() > record.getSyncedSequence()
                || frame.getPacedSequence() > record.getPacedSequence()) {
            record.setSyncedSequence(Math.max(record.getSyncedSequence(), frame.getSyncedSequence()))
                    .setPacedSequence(Math.max(record.getPacedSequence(), frame.getPacedSequence()));
            isChanged = true;
        }
        return true;
    }

    /** Moves on to the sender's incarnation, if its disk holds all the progress on record. */
    public void recordConfirmedRestart(Frame frame, PeerRecord confirmed) {
        PeerRecord.Builder record = getBuilder(frame.getSenderMemberId());
        PeerRecord required = getRequiredProgress(record.build());
        if (record.getRunId() != frame.getSenderRunId()
                && required.getRunId() == confirmed.getRunId()
                && required.getSyncedSequence() <= confirmed.getSyncedSequence()
                && required.getIncarnation() < frame.getSenderIncarnation()) {
            startRecord(record, frame);
        }
    }

    /** The record is saved at once, so that no vote for a ballot of the incarnation is durable without it. */
    private void startRecord(PeerRecord.Builder record, Frame frame) {
        if (frame.getIsSenderResyncing()) {
            record.setPreResyncRecord(getRequiredProgress(record.build()));
        } else {
            record.clearPreResyncRecord();
        }
        if (record.getRunId() != frame.getSenderRunId()) {
            record.clearSyncedSequence().clearPacedSequence();
        }
        record.setIncarnation(frame.getSenderIncarnation())
                .setRunId(frame.getSenderRunId())
                .setSyncedSequence(Math.max(record.getSyncedSequence(), frame.getSyncedSequence()))
                .setPacedSequence(Math.max(record.getPacedSequence(), frame.getPacedSequence()));
        isChanged = true;
        saveChanges();
    }

    /** Forgets the member's progress and this node's cursors in its change lists. */
    public void discardRecord(int memberId) {
        records.remove(memberId);
        durableRecords.remove(memberId);
        discardCount++;
        isChanged = true;
    }

    /** Saves this node's record without the baseline of its resync, which is complete. */
    public void deleteResyncBaseline() {
        identity = identity.toBuilder().clearResyncBaseline().build();
        isChanged = true;
        saveChanges();
    }

    /** Sets {@code ResyncBaseline.accepts_lost_rows} for the next resync. */
    public void saveAcceptanceOfLostRows() {
        identity = identity.toBuilder()
                .setResyncBaseline(identity.getResyncBaseline().toBuilder().setAcceptsLostRows(true))
                .build();
        isChanged = true;
        saveChanges();
    }

    /** Saves the record with {@code update}, which must not change its peers. */
    public void updateRecord(UnaryOperator<NodeRecord.Builder> update) {
        identity = update.apply(identity.toBuilder()).build();
        isChanged = true;
        saveChanges();
    }

    /** See {@link NodeRecord#getPeerRollbackMillis}. */
    public long getPeerRollbackMillis() {
        return identity.getPeerRollbackMillis();
    }

    public void recordPeerRollback(long wallMillis) {
        updateRecord(record -> record.setPeerRollbackMillis(wallMillis));
    }

    public boolean acceptsLostRows() {
        return identity.getResyncBaseline().getAcceptsLostRows();
    }

    /** See {@link NodeRecord#getNeedsResetToken}. */
    public boolean needsResetToken() {
        return identity.getNeedsResetToken();
    }

    public void saveGenerationNeed(boolean needsGeneration, boolean needsResetToken) {
        if (needsGeneration != identity.getNeedsGeneration() || needsResetToken != identity.getNeedsResetToken()) {
            identity = identity.toBuilder()
                    .setNeedsGeneration(needsGeneration)
                    .setNeedsResetToken(needsResetToken)
                    .build();
            isChanged = true;
            saveChanges();
        }
    }

    /** Returns the longest duration of a lease that may still be in use. */
    public long getMaxLeaseNanos() {
        return identity.getMaxLeaseNanos();
    }

    void lowerMaxLeaseNanos(long maxLeaseNanos) {
        identity = identity.toBuilder().setMaxLeaseNanos(maxLeaseNanos).build();
        isChanged = true;
    }

    public boolean hasCollectedLeftovers() {
        return identity.getHasCollectedLeftovers();
    }

    public void recordCollectedLeftovers() {
        identity = identity.toBuilder().setHasCollectedLeftovers(true).build();
        isChanged = true;
    }

    public void saveChanges() {
        if (!isChanged) {
            return;
        }
        isChanged = false;
        records.keySet().removeIf(memberId -> topology.findMember(memberId) == null);
        NodeRecord.Builder nodeRecord = identity.toBuilder();
        Map<Integer, PeerRecord> savedRecords = new HashMap<>();
        records.forEach((memberId, record) -> {
            PeerRecord saved = record.build();
            nodeRecord.addPeers(saved);
            savedRecords.put(memberId, saved);
        });
        batches.saveNodeRecord(nodeRecord.build());
        int savedDiscardCount = discardCount;
        batches.runAfterLazySync(() -> {
            if (savedDiscardCount == discardCount) {
                durableRecords = savedRecords;
            }
        });
    }

    private PeerRecord.Builder getBuilder(int memberId) {
        return records.computeIfAbsent(memberId, id -> PeerRecord.newBuilder().setMemberId(id));
    }
}
