package io.kopra.core.membership.copy;

import io.kopra.api.proto.Shard;
import io.kopra.core.cluster.Topology;
import io.kopra.core.environment.Lane;
import io.kopra.core.membership.startup.LostRowsPolicy;
import io.kopra.core.model.ClusterVersions;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.MembershipMessage;
import io.kopra.core.proto.NodeRecord;
import io.kopra.core.proto.ResyncBaseline;
import io.kopra.core.proto.ResyncScope;
import io.kopra.core.proto.ResyncSummary;
import io.kopra.core.replica.ShardTerms;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Gives a node with no watermark of its disk every promise and accept that a lost vote of its own could have supported. Each
 * source names the shards that have such groups, and the {@link ShardCopier} then pulls the difference. The start-up
 * check has already made sure that no lost vote can join a vote that a source casts later (journal/start-up.md).
 */
public final class Resync {
    private record Summary(BitSet shards, long shardMapVersion, boolean isDiskVerified) {}

    private final Topology topology;
    private final ShardTerms terms;
    private final MembershipSender sender;
    private final ShardCopier copier;
    private final ResyncBaseline baseline;
    private final BitSet baselineShards;
    private final long runId;
    private final boolean isFirstRun;
    private final boolean listsJoiners;
    private final IntPredicate isExempt;
    private final Set<Integer> verifiedIds;
    private final Supplier<LostRowsPolicy> lostRowsPolicy;
    private final Map<Integer, Summary> summariesByMemberId = new HashMap<>();
    private final BitSet shards;
    private final BitSet unsummarizedShards;
    private final BitSet unfinishedShards;
    /** The unfinished shards that wait for a forced start, because no source has the rows of one of their groups. */
    private final BitSet lostRowsShards = new BitSet();

    private boolean needsRepeat;
    private boolean awaitsJoiners = true;

    /**
     * @param isExempt selects the members that are not waited for, because their data is gone
     * @param verifiedIds the members that ran with a verified disk when they answered the start-up check
     */
    public Resync(
            Topology topology,
            ShardTerms terms,
            MembershipSender sender,
            ShardCopier copier,
            NodeRecord nodeRecord,
            IntPredicate isExempt,
            Set<Integer> verifiedIds,
            Supplier<LostRowsPolicy> lostRowsPolicy) {
        this.topology = topology;
        this.terms = terms;
        this.sender = sender;
        this.copier = copier;
        this.isExempt = isExempt;
        this.verifiedIds = verifiedIds;
        this.lostRowsPolicy = lostRowsPolicy;
        baseline = nodeRecord.getResyncBaseline();
        baselineShards = BitSet.valueOf(baseline.getVotingShards().toByteArray());
        runId = nodeRecord.getRunsList().getLast().getRunId();
        isFirstRun = nodeRecord.getIncarnation() == 1;
        listsJoiners = nodeRecord.getNeedsResetToken()
                && ClusterVersions.getVersion(topology.getShardMap()) >= ClusterVersions.RELEASE_0_7;
        shards = ShardRecords.findReliedOnShards(topology.getShardMap(), nodeRecord, copier.getCopiedJoinEpochs());
        unsummarizedShards = (BitSet) shards.clone();
        unfinishedShards = (BitSet) shards.clone();
    }

    public boolean isFinished() {
        return unfinishedShards.isEmpty();
    }

    /** Repeats the requests that have had no final answer. Called at the start, and once per tick. */
    public void requestSummaries() {
        reviewShards();
        for (int memberId : listSourceIds(unsummarizedShards)) {
            if (!hasVerifiedSummary(memberId)) {
                sender.sendMessage(
                        memberId,
                        Lane.CONTROL,
                        MembershipMessage.newBuilder().setSummaryRequest(createScope(memberId)));
            }
        }
    }

    public void handleSummary(int memberId, ResyncSummary summary) {
        if (summary.getRunId() == runId) {
            terms.mergeTerms(summary.getTerms());
            summariesByMemberId.put(
                    memberId,
                    new Summary(
                            BitSet.valueOf(summary.getShards().toByteArray()),
                            summary.getShardMapVersion(),
                            summary.getIsDiskVerified()));
            reviewShards();
        }
    }

    /** Finishes or queues each shard that has enough summaries, and forgets those that have moved away. */
    public void reviewShards() {
        int ownId = topology.getMemberId();
        for (int shard : unfinishedShards.stream().toArray()) {
            Shard record = getRecord(shard);
            if (!ShardRecords.isStoredBy(record, topology.getSite(), ownId)) {
                copier.removeCopy(shard);
                finishShard(shard);
            } else if (unsummarizedShards.get(shard)
                    && (ShardRecords.countSources(record, this::hasVerifiedSummary) >= ShardRecords.getMajority(record)
                            || streamSourceIds(shard).noneMatch(this::lacksSummary))) {
                unsummarizedShards.clear(shard);
                recordVerifiedSources(record, ShardRecords.countSources(record, this::hasVerifiedSummary));
                if (needsListing(shard)) {
                    streamSourceIds(shard).filter(this::lacksSummary).forEach(copier::recordSilentSource);
                    copier.queueResync(shard, this);
                } else {
                    finishShard(shard);
                }
            }
        }
    }

    /** Unless a majority is verified, all that held a commit may have lost it, and its position must not recur. */
    void recordVerifiedSources(Shard record, int verifiedCount) {
        if (verifiedCount < ShardRecords.getMajority(record) && !isFirstRun) {
            topology.getGenerationGate().setGenerationRequired(true);
        }
    }

    /** A summary from before the shard's epoch may be from a member that did not hold the shard then. */
    private boolean needsListing(int shard) {
        return !baselineShards.get(shard)
                || streamSourceIds(shard)
                        .mapToObj(summariesByMemberId::get)
                        .filter(Objects::nonNull)
                        .anyMatch(summary -> summary.shards().get(shard)
                                || summary.shardMapVersion() < getRecord(shard).getEpoch());
    }

    private boolean lacksSummary(int memberId) {
        return !summariesByMemberId.containsKey(memberId);
    }

    private boolean hasVerifiedSummary(int memberId) {
        Summary summary = summariesByMemberId.get(memberId);
        return summary != null && summary.isDiskVerified();
    }

    /**
     * Returns the other members that hold their site's votes in the shard, without the exempt ones that are silent. After a
     * forced start, a joining member may have commits that all of those have lost, and would later fork the shard with them.
     */
    IntStream streamSourceIds(int shard) {
        Shard record = getRecord(shard);
        return IntStream.concat(
                        ShardRecords.streamSourceIds(record),
                        ShardRecords.streamJoinerIds(record)
                                .filter(id -> listsJoiners || mayHaveLostCommits(record, id)))
                .distinct()
                .filter(memberId -> memberId != topology.getMemberId())
                .filter(memberId -> !isExempt.test(memberId) || !isSilent(memberId));
    }

    /**
     * Without a verified majority, the sources may all have been rolled back, and a running joiner may have what they have lost. It
     * has no votes, so the resync can do without it after {@link #stopAwaitingJoiners}.
     */
    private boolean mayHaveLostCommits(Shard record, int joinerId) {
        return verifiedIds.contains(joinerId)
                && (awaitsJoiners || !isSilent(joinerId))
                && !record.getIsRecovering()
                && ShardRecords.countSources(record, verifiedIds::contains) < ShardRecords.getMajority(record)
                && ClusterVersions.getVersion(topology.getShardMap()) >= ClusterVersions.RELEASE_0_7;
    }

    public void stopAwaitingJoiners() {
        awaitsJoiners = false;
    }

    LostRowsPolicy getLostRowsPolicy() {
        return lostRowsPolicy.get();
    }

    void requireRepeat() {
        needsRepeat = true;
    }

    /** Returns whether {@link LostRowsPolicy#POSTPONE} has applied to a group, which the node then must not serve. */
    public boolean needsRepeat() {
        return needsRepeat;
    }

    void recordLostRows(int shard, boolean hasLostRows) {
        lostRowsShards.set(shard, hasLostRows);
    }

    public int getLostRowsShardCount() {
        return lostRowsShards.cardinality();
    }

    private boolean isSilent(int memberId) {
        return lacksSummary(memberId) || copier.isSilentSource(memberId);
    }

    /** Returns the groups of the shard that the source must list. The cursors cover only the baseline's shards. */
    ResyncScope.Builder createScope(int shard, int sourceId) {
        return baselineShards.get(shard)
                ? createScope(sourceId)
                : createScope(sourceId).clearCursor();
    }

    /** Only a peer has to confirm that its WAL still reaches the cursor, so any other member lists all its groups. */
    private ResyncScope.Builder createScope(int sourceId) {
        long cursor = topology.findPeer(sourceId) == null ? 0 : baseline.getCursorsOrDefault(sourceId, 0);
        return ResyncScope.newBuilder()
                .setRunId(runId)
                .setCursor(baseline.getHoldsAllSentVotes() ? Long.MAX_VALUE : cursor);
    }

    void finishShard(int shard) {
        unsummarizedShards.clear(shard);
        unfinishedShards.clear(shard);
        lostRowsShards.clear(shard);
        if (isFinished()) {
            // Shards finish in no order, so renewing each at once would split the table into thousands of ranges.
            shards.stream().forEach(terms::renewHeldTerms);
            terms.saveTerms();
        }
    }

    public int getUnfinishedShardCount() {
        return unfinishedShards.cardinality();
    }

    /** Returns the sources of unfinished shards that do not answer. */
    public List<Integer> listSilentSourceIds() {
        return listSourceIds(unfinishedShards).stream().filter(this::isSilent).toList();
    }

    private List<Integer> listSourceIds(BitSet shards) {
        return shards.stream()
                .flatMap(this::streamSourceIds)
                .distinct()
                .sorted()
                .boxed()
                .toList();
    }

    private Shard getRecord(int shard) {
        return topology.getShardMap().getShards(shard);
    }
}
