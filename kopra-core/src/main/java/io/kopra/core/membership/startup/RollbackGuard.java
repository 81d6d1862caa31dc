package io.kopra.core.membership.startup;

import io.kopra.core.NodeContext;
import io.kopra.core.coordinator.PeerRecords;
import io.kopra.core.environment.Lane;
import io.kopra.core.membership.DirectSender;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.Handshake;
import io.kopra.core.proto.NodeMessage;
import io.kopra.core.proto.NodeRecord;
import io.kopra.core.proto.PeerRecord;
import io.kopra.core.proto.ProgressQuery;
import io.kopra.core.proto.ProgressReport;

/**
 * Detects a rollback that the start-up check missed because the peer that knew was unreachable. A node ignores a
 * restarted peer, and keeps its record of it, until the peer has confirmed that its disk holds that record's progress.
 * So a rolled-back peer cannot erase the evidence by raising its incarnation or its sequence.
 */
public final class RollbackGuard {
    private final NodeContext context;
    private final NodeRecord nodeRecord;
    private final PeerRecords peerRecords;
    private final DirectSender sender;

    public RollbackGuard(NodeContext context, NodeRecord nodeRecord, PeerRecords peerRecords) {
        this.context = context;
        this.nodeRecord = nodeRecord;
        this.peerRecords = peerRecords;
        sender = new DirectSender(context.runtime(), nodeRecord.getMemberId());
    }

    /** Tells the peer that this node's disk holds the progress in {@code record}. */
    public void confirmProgress(int peerId, PeerRecord record) {
        sendHandshake(peerId, Handshake.newBuilder().setConfirmedProgress(record));
    }

    public void handleHandshake(Frame frame, Handshake handshake) {
        switch (handshake.getKindCase()) {
            case PROGRESS_QUERY -> {
                ProgressQuery query = handshake.getProgressQuery();
                sender.sendReport(
                        frame, context.topology().getShardMap(), query, peerRecords.getRecord(query.getMemberId()));
            }
            case PROGRESS_REPORT ->
                handleReport(frame, handshake.getProgressReport().getRecord());
            case CONFIRMED_PROGRESS -> peerRecords.recordConfirmedRestart(frame, handshake.getConfirmedProgress());
            case ADMISSION_REQUEST, KIND_NOT_SET -> {}
        }
    }

    private void handleReport(Frame frame, PeerRecord record) {
        String loss =
                Runs.findLoss(nodeRecord, context.batches().getSyncedSequence(), record, frame.getSenderAddress());
        if (loss != null) {
            context.runtime().environment().dataLossHandler().accept(loss);
        } else if (record.getMemberId() == nodeRecord.getMemberId()) {
            confirmProgress(frame.getSenderMemberId(), record);
        }
    }

    /** Records the progress of a peer, and returns whether its frame counts. If not, asks it for a confirmation. */
    public boolean admitFrame(Frame frame) {
        if (peerRecords.tryNoteProgress(frame)) {
            return true;
        }
        ProgressReport.Builder report =
                ProgressReport.newBuilder().setRecord(peerRecords.getRecord(frame.getSenderMemberId()));
        sendHandshake(frame.getSenderMemberId(), Handshake.newBuilder().setProgressReport(report));
        return false;
    }

    private void sendHandshake(int memberId, Handshake.Builder handshake) {
        context.messenger()
                .sendToMember(
                        memberId,
                        Lane.CONTROL,
                        NodeMessage.newBuilder().setHandshake(handshake).build());
    }
}
