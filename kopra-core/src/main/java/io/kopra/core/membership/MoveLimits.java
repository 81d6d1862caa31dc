package io.kopra.core.membership;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import io.kopra.api.proto.Member;
import io.kopra.core.model.MemberNames;
import io.kopra.core.proto.MemberReport;
import java.util.Map;

/** Decides whether another move may start in one site, given the shards that its members have and are getting. */
final class MoveLimits {
    /** Planned moves take at most this share of a site at a time. */
    private static final int MOVING_SHARD_DIVISOR = 16;

    /** Keeps a member's copy streams busy between two maps. */
    private static final int MAX_INCOMING_SHARDS = 64;

    /** While members exchange shards, each may have this fraction more than its target. */
    private static final double MAX_EXCESS_FRACTION = 0.1;

    private final Map<Integer, MemberReport> reports;
    private final SetMultimap<Integer, Integer> oversizedShards;
    private final Multiset<Integer> holderIds = HashMultiset.create();
    private final Multiset<Integer> waitingHolderIds = HashMultiset.create();
    private final Multiset<Integer> backfillerIds = HashMultiset.create();
    private final Multiset<Integer> receiverIds = HashMultiset.create();

    /** The members of a node share its disk. */
    private final Multiset<String> receivingNodeNames = HashMultiset.create();

    private long meanShardBytes = -1;

    MoveLimits(Observations observations, SetMultimap<Integer, Integer> oversizedShards) {
        this.oversizedShards = oversizedShards;
        reports = observations.liveReports();
    }

    /** Call this for each shard first. */
    void addHolder(int memberId) {
        holderIds.add(memberId);
    }

    /** Call this first for each shard whose rows {@code voter} has yet to fetch. */
    void addBackfill(Member voter) {
        backfillerIds.add(voter.getMemberId());
        receivingNodeNames.add(MemberNames.getNodeName(voter.getNodeName()));
    }

    /** Call this for each shard whose target has no space. It cannot leave, so it does not keep its holder from getting its own shards. */
    void addWaitingShard(int holderId) {
        waitingHolderIds.add(holderId);
    }

    void addMove(Member receiver) {
        receiverIds.add(receiver.getMemberId());
        receivingNodeNames.add(MemberNames.getNodeName(receiver.getNodeName()));
    }

    boolean allowsPlannedMove(Member receiver) {
        int incomingCount = receiverIds.count(receiver.getMemberId());
        return allowsCopy(receiver)
                && holderIds.count(receiver.getMemberId())
                                - waitingHolderIds.count(receiver.getMemberId())
                                + incomingCount
                        < receiver.getShardCount()
                                + Math.max(1, (int) (receiver.getShardCount() * MAX_EXCESS_FRACTION));
    }

    /** Like {@link #allowsPlannedMove}, for a shard beyond the receiver's target. */
    boolean allowsCopy(Member receiver) {
        return receiverIds.size() < Math.ceilDiv(holderIds.size(), MOVING_SHARD_DIVISOR)
                && receiverIds.count(receiver.getMemberId()) < MAX_INCOMING_SHARDS;
    }

    /** Returns whether the receiver's disk can take {@code shard}, which has the site's mean size unless a copy has shown more. */
    boolean hasDiskSpace(Member receiver, int shard) {
        MemberReport report = reports.get(receiver.getMemberId());
        return !oversizedShards.containsEntry(receiver.getMemberId(), shard)
                && (report == null
                        || (!report.getIsDiskFull() && getMeanShardBytes() <= computeRemainingBytes(receiver)));
    }

    /** Returns the free space that is left after the incoming shards, each of the site's mean size. */
    long computeRemainingBytes(Member receiver) {
        long shardCount = receivingNodeNames.count(MemberNames.getNodeName(receiver.getNodeName()));
        return reports.getOrDefault(receiver.getMemberId(), MemberReport.getDefaultInstance())
                        .getFreeBytes()
                - shardCount * getMeanShardBytes();
    }

    private long getMeanShardBytes() {
        if (meanShardBytes < 0) {
            long byteCount = 0;
            int shardCount = 0;
            for (Multiset.Entry<Integer> holder : holderIds.entrySet()) {
                MemberReport report = reports.get(holder.getElement());
                if (report != null) {
                    byteCount += report.getStoredBytes();
                    shardCount += holder.getCount() - backfillerIds.count(holder.getElement());
                }
            }
            meanShardBytes = byteCount / Math.max(1, shardCount);
        }
        return meanShardBytes;
    }
}
