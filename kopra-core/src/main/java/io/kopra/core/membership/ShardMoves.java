package io.kopra.core.membership;

import io.kopra.api.proto.Join;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.model.SiteSets;

/** The steps that take a shard from one member of a site to another. {@link MapPlanner} chooses the shards and the members. */
final class ShardMoves {
    private final ShardMap shardMap;
    private final Observations observations;
    private final MapEditor editor;

    ShardMoves(ShardMap shardMap, Observations observations, MapEditor editor) {
        this.shardMap = shardMap;
        this.observations = observations;
        this.editor = editor;
    }

    boolean isMoving(int index, int site) {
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
        Shard shard = editor.getShard(index);
        int memberId = shard.getMemberIds(site);
        if (targetId == ShardRecords.NO_MEMBER) {
            return false;
        }
        if (isMoving(index, site)) {
            redirectJoin(index, site, targetId);
        } else if (memberId != targetId
                && observations.canJoin(targetId)
                && hasLiveMajorityWithout(shard, memberId)
                && (observations.downIds().contains(memberId)
                        || (mayStart
                                && isIntact(shard)
                                && keepsWritableMajority(shard, memberId)
                                && keepsProcedures(shard, memberId, targetId)))) {
            editor.startJoin(index, site, targetId);
            return true;
        }
        return false;
    }

    /** Ends the steps whose members have reported their completion. */
    void finishSteps() {
        for (int index = 0; index < shardMap.getShardsCount(); index++) {
            Shard shard = shardMap.getShards(index);
            for (Join join : shard.getJoinsList()) {
                if (observations.hasCopied(shard.getMemberIds(join.getSite()), index, join.getEpoch())) {
                    editor.finishJoin(index, join.getSite());
                }
            }
        }
        Shard systemShard = editor.getShard(ShardRecords.computeSystemShard(shardMap));
        // A joining member may be the only one with the system group's rows, without which no map could end its join.
        if (ShardRecords.countVoters(systemShard, _ -> true) >= ShardRecords.getMajority(systemShard)
                && ShardRecords.streamJoinerIds(systemShard).findAny().isEmpty()) {
            editor.setRecoveryMemberId(ShardRecords.NO_MEMBER);
        }
    }

    boolean isDownOrFull(int memberId) {
        return observations.downIds().contains(memberId)
                || (observations.isLive(memberId) && !observations.canJoin(memberId));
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
    }

    private boolean isIntact(Shard shard) {
        return ShardRecords.countVoters(shard, observations::isLive) == shard.getMemberIdsCount();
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
        return ShardRecords.countVoters(shard, id -> id != memberId && observations.isLive(id))
                >= ShardRecords.getMajority(shard);
    }
}
