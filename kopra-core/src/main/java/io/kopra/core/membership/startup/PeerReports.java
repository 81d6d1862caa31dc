package io.kopra.core.membership.startup;

import io.kopra.api.proto.Backfill;
import io.kopra.api.proto.Shard;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.NodeRecord;
import io.kopra.core.proto.ProgressReport;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** What the peers of a starting node have answered to its {@link ProgressQuery}, and what that shows about a shard. */
final class PeerReports {
    private final NodeRecord nodeRecord;
    private final Map<Integer, ProgressReport> reportsByMemberId = new TreeMap<>();

    /** From each member's last answer, also if that reports a loss on this disk. */
    private final Map<Integer, Map<Integer, Long>> backfilledJoinEpochsByMemberId = new HashMap<>();

    /** The members at whose address an empty node has answered. */
    private final Set<Integer> emptyIds = new HashSet<>();

    /** The members that an operator has told this node not to wait for. */
    private final Set<Integer> skippedIds = new HashSet<>();

    /** The members that have answered before their first incarnation. */
    private final Set<Integer> unstartedIds = new HashSet<>();

    /** The members whose votes this disk is proven to have fetched. */
    private List<Integer> resyncedIds = List.of();

    PeerReports(NodeRecord nodeRecord) {
        this.nodeRecord = nodeRecord;
    }

    void addReport(int senderId, ProgressReport report) {
        if (senderId == ShardRecords.NO_MEMBER) {
            emptyIds.add(report.getQuery().getReceiverMemberId());
        } else {
            emptyIds.remove(senderId);
            reportsByMemberId.put(senderId, report);
            if (report.getHasNeverRun()) {
                unstartedIds.add(senderId);
            }
        }
    }

    void recordBackfills(ProgressReport report) {
        backfilledJoinEpochsByMemberId.put(
                report.getQuery().getReceiverMemberId(), report.getBackfilledJoinEpochsMap());
    }

    void skipMembers(List<Integer> memberIds) {
        skippedIds.addAll(memberIds);
    }

    void setResyncedMembers(List<Integer> memberIds) {
        resyncedIds = memberIds;
    }

    boolean hasResyncedMembers() {
        return !resyncedIds.isEmpty();
    }

    Map<Integer, ProgressReport> getReports() {
        return reportsByMemberId;
    }

    boolean hasReport(int memberId) {
        return reportsByMemberId.containsKey(memberId);
    }

    /** Returns whether the member has started an incarnation, so that no peer that it had to ask contradicts its disk. */
    boolean hasPassedCheck(int memberId) {
        return getReport(memberId).getSenderRunId() != 0
                && !getReport(memberId).getHasOldDisk()
                && !emptyIds.contains(memberId);
    }

    /** Returns whether the voter of the backfill's site in shard {@code index} reports that it has all its rows. */
    boolean isBackfillComplete(Shard shard, int index, Backfill backfill) {
        return backfilledJoinEpochsByMemberId
                        .getOrDefault(ShardRecords.getVoterId(shard, backfill.getSite()), Map.of())
                        .getOrDefault(index, 0L)
                == backfill.getJoinEpoch();
    }

    /** Returns whether the member runs, and has no record of this node. */
    boolean lacksRecord(int memberId) {
        return getReport(memberId).getSenderRunId() != 0
                && getReport(memberId).getRecord().getIncarnation() == 0
                && !emptyIds.contains(memberId);
    }

    boolean isExempt(int memberId) {
        return emptyIds.contains(memberId) || skippedIds.contains(memberId) || resyncedIds.contains(memberId);
    }

    /** Returns the other members that vote in the shard, have voted there, or may have become voters in a newer map. */
    IntStream streamPeerIds(Shard shard) {
        return IntStream.concat(ShardRecords.streamSourceIds(shard), ShardRecords.streamJoinerIds(shard))
                .filter(memberId -> memberId != nodeRecord.getMemberId());
    }

    boolean hasAllAnswers(Shard shard) {
        return streamPeerIds(shard).allMatch(memberId -> hasReport(memberId) || isExempt(memberId));
    }

    /** Returns whether no voter of the shard had cast a vote when this process started. */
    boolean isUnused(Shard shard) {
        return nodeRecord.getIncarnation() == 0 && streamPeerIds(shard).allMatch(unstartedIds::contains);
    }

    /** Returns whether a peer is empty, or is starting and lacks this node's answer. */
    boolean hasWaitingPeer(Shard shard) {
        return streamPeerIds(shard)
                .filter(memberId -> !skippedIds.contains(memberId))
                .anyMatch(memberId ->
                        emptyIds.contains(memberId) || getReport(memberId).getAwaitsAnswer());
    }

    /** Returns whether the members with verified disks meet every majority of the shard in a site other than this one. */
    boolean hasVerifiedMajority(Shard shard) {
        return ShardRecords.countSources(shard, memberId -> getReport(memberId).getIsDiskVerified())
                >= ShardRecords.getMajority(shard);
    }

    /** A joining member counts for its site only if it has seen this node, and so could contradict it. */
    boolean hasMajorityWithThisNode(Shard shard) {
        int answerCount = 1;
        int possibleCount = 1;
        for (int site = 0; site < shard.getMemberIdsCount(); site++) {
            if (site != nodeRecord.getSite()) {
                int sourceId = ShardRecords.getSourceId(shard, site);
                boolean hasSeenThisNode =
                        getReport(shard.getMemberIds(site)).getRecord().getIncarnation() > 0;
                answerCount += hasReport(sourceId) || hasSeenThisNode ? 1 : 0;
                possibleCount += sourceId != ShardRecords.NO_MEMBER && !skippedIds.contains(sourceId) ? 1 : 0;
            }
        }
        return answerCount >= Math.min(possibleCount, ShardRecords.getMajority(shard));
    }

    /**
     * Returns whether each peer still runs the process that this disk has on record. Such a process has noted every later
     * vote of this node that it has counted, so its report would have revealed the loss of any.
     */
    boolean hasUninterruptedPeers(Shard shard) {
        return streamPeerIds(shard).allMatch(memberId -> {
            long runId = getReport(memberId).getSenderRunId();
            return runId != 0
                    && getReport(memberId).getRecord().getIncarnation() > 0
                    && runId == Runs.findPeerRecord(nodeRecord, memberId).getRunId();
        });
    }

    private ProgressReport getReport(int memberId) {
        return reportsByMemberId.getOrDefault(memberId, ProgressReport.getDefaultInstance());
    }
}
