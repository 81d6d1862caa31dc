package io.kopra.core.scrub;

import io.kopra.api.proto.Divergence;
import io.kopra.api.proto.Shard;
import io.kopra.core.cluster.Messenger;
import io.kopra.core.cluster.Topology;
import io.kopra.core.environment.Lane;
import io.kopra.core.proto.FindingTransfer;
import io.kopra.core.proto.NodeMessage;
import io.kopra.core.replica.BatchWriter;
import io.kopra.core.runtime.NodeRuntime;

/**
 * Transfers the unrepaired findings of a moved shard to the site's new member of that shard, because only a voter can
 * compare a group. The sender keeps a finding until the receiver votes and has it on disk.
 */
final class FindingTransfers {
    private final NodeRuntime runtime;
    private final Topology topology;
    private final Messenger messenger;
    private final BatchWriter batches;
    private final ScrubRecords records;
    private final RecheckSchedule rechecks;
    private long nextSendNanos;
    private long sentMapVersion;

    FindingTransfers(
            NodeRuntime runtime,
            Topology topology,
            Messenger messenger,
            BatchWriter batches,
            ScrubRecords records,
            RecheckSchedule rechecks) {
        this.runtime = runtime;
        this.topology = topology;
        this.messenger = messenger;
        this.batches = batches;
        this.records = records;
        this.rechecks = rechecks;
    }

    /** Called once per tick. Sends after each change of the shard map, and then once per lease duration. */
    void sendDueTransfers() {
        long mapVersion = topology.getShardMap().getVersion();
        if (mapVersion == sentMapVersion && runtime.getNowNanos() < nextSendNanos) {
            return;
        }
        sentMapVersion = mapVersion;
        nextSendNanos = runtime.getNowNanos() + runtime.intervals().leaseNanos();
        for (Divergence divergence : records.getRecord().getDivergencesList()) {
            Shard shard = topology.getShardMap().getShards(topology.computeShard(divergence.getGroupId()));
            int memberId = shard.getMemberIds(topology.getSite());
            if (divergence.getRepairedSitesCount() == 0 && memberId != topology.getMemberId()) {
                sendTransfer(
                        memberId,
                        FindingTransfer.newBuilder()
                                .setGroupId(divergence.getGroupId())
                                .setPosition(divergence.getPosition())
                                .setEpoch(shard.getEpoch()));
            }
        }
    }

    void handleTransfer(int senderId, FindingTransfer transfer) {
        String groupId = transfer.getGroupId();
        int shard = topology.computeShard(groupId);
        if (transfer.getEpoch() != topology.getShardMap().getShards(shard).getEpoch()) {
            return;
        }
        Divergence finding = Divergence.newBuilder()
                .setGroupId(groupId)
                .setPosition(transfer.getPosition())
                .build();
        boolean isShardMember = topology.findVoters(shard) != null;
        if (transfer.getIsAcknowledgment()) {
            if (!isShardMember && records.getRecord().getDivergencesList().contains(finding)) {
                records.removeUnrepairedDivergence(groupId);
                rechecks.removeGroup(groupId);
            }
        } else if (isShardMember) {
            // A joining member stores it too, because a decommission removes the sender as soon as the copy ends.
            storeFinding(finding);
            if (topology.findVotersIfVoting(shard) != null) {
                batches.runAfterSync(
                        () -> sendTransfer(senderId, transfer.toBuilder().setIsAcknowledgment(true)));
            }
        }
    }

    /** Keeps an unrepaired finding of the same group at a higher position. */
    private void storeFinding(Divergence finding) {
        String groupId = finding.getGroupId();
        if (!records.hasUnrepairedDivergence(groupId)
                || records.hasUnrepairedDivergenceBefore(groupId, finding.getPosition())) {
            records.addDivergence(finding);
        }
        rechecks.addGroup(groupId);
    }

    private void sendTransfer(int memberId, FindingTransfer.Builder transfer) {
        messenger.sendToMember(
                memberId,
                Lane.LIVE,
                NodeMessage.newBuilder().setFindingTransfer(transfer).build());
    }
}
