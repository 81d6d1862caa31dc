package io.kopra.core.membership;

import io.kopra.api.proto.Backfill;
import io.kopra.api.proto.Join;
import io.kopra.api.proto.MemberState;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.model.SiteSets;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The steps that take a shard from one member of a site to another (journal/moves.md). {@link MapPlanner} chooses the shards
 * and the members.
 *
 * <ol>
 *   <li>The new member is a learner, and copies the shard while the old one votes. This step is omitted if the old one is down, or has no space for its rows.
 *   <li>It joins: it copies the logs from a majority, and the site has no vote.
 *   <li>It votes, and backfills the rows that it lacks. The old member is released when no voter lacks any.
 * </ol>
 */
final class ShardMoves {
    /** A site sends its requests for a joining shard to other sites, so it cuts over at most this share of its shards at a time. */
    private static final int SITE_SHARE_DIVISOR = 16;
    /** The same for one node's shards, unless that is below {@link #MIN_CUTOVERS}. */
    private static final int NODE_SHARE_DIVISOR = 32;

    private static final int MIN_CUTOVERS = 16;

    /** By site, the number of further cutovers that may start. */
    private final Map<Integer, Integer> freeCutoverCounts = new HashMap<>();

    private final ShardMap shardMap;
    private final Observations observations;
    private final MapEditor editor;

    ShardMoves(ShardMap shardMap, Observations observations, MapEditor editor) {
        this.shardMap = shardMap;
        this.observations = observations;
        this.editor = editor;
    }

    /** Returns whether the shard counts against a limit of concurrent copies. Cutovers have their own, and a learner that is down none. */
    boolean isMoving(int index, int site) {
        int learnerId = editor.findLearnerId(index, site);
        return (isJoining(index, site) && !observations.isLive(ShardRecords.getSourceId(editor.getShard(index), site)))
                || (learnerId != ShardRecords.NO_MEMBER
                        && !observations.downIds().contains(learnerId));
    }

    private boolean isJoining(int index, int site) {
        return SiteSets.contains(editor.getShard(index).getJoiningSites(), site);
    }

    /**
     * Takes the next step that makes {@code targetId} the voter of {@code site}, and returns whether that starts a move. Call it
     * for every shard, because it also cancels a move to another member.
     *
     * @param targetId {@code NO_MEMBER} if the shard is to stay where it is
     * @param mayStart whether a planned move may start. A shard leaves a member that is down in any case.
     */
    boolean tryMoveShard(int index, int site, int targetId, boolean mayStart) {
        int learnerId = editor.findLearnerId(index, site);
        if (learnerId != targetId || (observations.isLive(learnerId) && !observations.canJoin(learnerId))) {
            editor.removeCopy(index, learnerId);
        }
        Shard shard = editor.getShard(index);
        int memberId = shard.getMemberIds(site);
        if (targetId != ShardRecords.NO_MEMBER && isJoining(index, site)) {
            redirectJoin(index, site, targetId);
            return false;
        }
        if (memberId == targetId || !observations.canJoin(targetId)) {
            return false;
        }
        // A voter with a full disk never ends its backfill, for which a learner would wait.
        boolean skipsLearner = observations.downIds().contains(memberId)
                || (isDownOrFull(memberId) && ShardRecords.findBackfill(shard, site) != null);
        if (!skipsLearner && learnerId != targetId) {
            boolean canLearn = mayStart && !shard.getIsRecovering() && shard.getBackfillsCount() == 0;
            if (canLearn) {
                editor.addLearner(index, targetId);
            }
            return canLearn;
        }
        if (hasLiveMajorityWithout(shard, memberId)
                && (skipsLearner || (canCutOver(index, memberId, targetId) && tryCountCutover(site)))) {
            editor.startJoin(index, site, targetId);
            return learnerId != targetId;
        }
        return false;
    }

    private boolean canCutOver(int index, int memberId, int learnerId) {
        Shard shard = editor.getShard(index);
        return observations.hasLearned(learnerId, index)
                && isIntact(shard)
                && keepsWritableMajority(shard, memberId)
                && keepsProcedures(shard, memberId, learnerId);
    }

    private boolean tryCountCutover(int site) {
        int freeCount = freeCutoverCounts.computeIfAbsent(site, this::countFreeCutovers);
        freeCutoverCounts.put(site, freeCount - 1);
        return freeCount > 0;
    }

    private int countFreeCutovers(int site) {
        int shardCount = shardMap.getShardsCount();
        long memberCount = shardMap.getMembersList().stream()
                .filter(member -> member.getSite() == site && member.getState() == MemberState.ACTIVE)
                .count();
        long maxCount = Math.min(
                Math.ceilDiv(shardCount, SITE_SHARE_DIVISOR),
                Math.max(MIN_CUTOVERS, shardCount / Math.max(1, memberCount) / NODE_SHARE_DIVISOR));
        return (int) (maxCount
                - IntStream.range(0, shardCount)
                        .filter(index -> isJoining(index, site))
                        .count());
    }

    /**
     * Ends the steps whose members have reported their completion.
     *
     * @param isSystemGroupReadable the executor of a recovery has read the system group in its shard's present epoch
     */
    void finishSteps(boolean isSystemGroupReadable) {
        for (int index = 0; index < shardMap.getShardsCount(); index++) {
            Shard shard = shardMap.getShards(index);
            for (Join join : shard.getJoinsList()) {
                if (observations.hasCopied(shard.getMemberIds(join.getSite()), index, join.getEpoch())) {
                    editor.finishJoin(index, join.getSite());
                }
            }
            Shard joined = editor.getShard(index);
            for (Backfill backfill : joined.getBackfillsList()) {
                if (observations.hasBackfilled(
                        ShardRecords.getVoterId(joined, backfill.getSite()), index, backfill.getJoinEpoch())) {
                    editor.finishBackfill(index, backfill.getSite());
                }
            }
        }
        Shard systemShard = editor.getShard(ShardRecords.computeSystemShard(shardMap));
        // A joining member may be the only one with the system group's rows, without which no map could end its join.
        // If no voter has them, only a later joiner can recover them, and no map could admit it.
        if (ShardRecords.countVoters(systemShard, _ -> true) >= ShardRecords.getMajority(systemShard)
                && ShardRecords.streamJoinerIds(systemShard).findAny().isEmpty()
                && (!systemShard.getIsRecovering() || isSystemGroupReadable)) {
            editor.setRecoveryMemberId(ShardRecords.NO_MEMBER);
        }
    }

    boolean isDownOrFull(int memberId) {
        return observations.downIds().contains(memberId)
                || (observations.isLive(memberId) && !observations.canJoin(memberId));
    }

    /** Returns whether the site's member has a full disk, and so cannot end its backfill, or its join in place of a silent member. */
    boolean isCopyBlockedByFullDisk(int index, int site) {
        Shard shard = editor.getShard(index);
        int memberId = shard.getMemberIds(site);
        return observations.isLive(memberId)
                && !observations.canJoin(memberId)
                && !shard.getIsRecovering()
                && (isJoining(index, site) ? isMoving(index, site) : ShardRecords.findBackfill(shard, site) != null);
    }

    /** Replaces a joining member that is down, or has a full disk or no range here, by the owner or the former voter. */
    private void redirectJoin(int index, int site, int ownerId) {
        Shard shard = editor.getShard(index);
        int memberId = shard.getMemberIds(site);
        int formerId = ShardRecords.getSourceId(shard, site);
        boolean isStuck = isDownOrFull(memberId);
        if (memberId != ownerId && observations.canJoin(ownerId) && (memberId != formerId || isStuck)) {
            editor.startJoin(index, site, ownerId);
        } else if (isStuck && observations.canJoin(formerId)) {
            editor.startJoin(index, site, formerId);
        }
        // The replaced member may have copied rows from a source that has been lost since.
        if (shard.getIsRecovering()
                && editor.getShard(index).getMemberIds(site) != memberId
                && observations.isLive(memberId)) {
            editor.addRecoverySource(index, memberId);
        }
    }

    private boolean isIntact(Shard shard) {
        return ShardRecords.countIntactVoters(shard, observations::isLive) == shard.getMemberIdsCount();
    }

    /** The site has no voter during a move. A shard that refuses writes already loses nothing, and a move may free its disks. */
    private boolean keepsWritableMajority(Shard shard, int memberId) {
        return !observations.canJoin(memberId)
                || ShardRecords.countVoters(shard, observations::canJoin) != ShardRecords.getMajority(shard);
    }

    /** A majority defines a shard's procedures, so a move must not leave one of them to a minority of the voters. */
    private boolean keepsProcedures(Shard shard, int memberId, int successorId) {
        return observations.getProcedureNames(memberId).stream()
                .filter(name -> !observations.getProcedureNames(successorId).contains(name))
                .noneMatch(name -> ShardRecords.countVoters(
                                shard, id -> observations.getProcedureNames(id).contains(name))
                        == ShardRecords.getMajority(shard));
    }

    private boolean hasLiveMajorityWithout(Shard shard, int memberId) {
        return ShardRecords.countIntactVoters(shard, id -> id != memberId && observations.isLive(id))
                >= ShardRecords.getMajority(shard);
    }
}
