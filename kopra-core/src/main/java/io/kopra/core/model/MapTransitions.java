package io.kopra.core.model;

import io.kopra.api.proto.Join;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import java.util.Map;
import java.util.stream.Collectors;

/** The rules that hold between a shard map and its successor, whether that is committed, forced or chosen by a fallback. */
public final class MapTransitions {
    private final ShardMap previous;
    private final ShardMap next;
    private final Map<Integer, Member> nextMembers;

    /** The member or shard that is being checked, for the error message. */
    private String subjectKind = "version";

    private long subjectId;

    private MapTransitions(ShardMap previous, ShardMap next) {
        this.previous = previous;
        this.next = next;
        nextMembers = indexMembers(next);
        subjectId = next.getVersion();
    }

    /** Throws {@link InvariantViolationError} unless {@code next} may follow {@code previous}. Precedes its proposal. */
    public static void checkTransition(ShardMap previous, ShardMap next) {
        MapTransitions transition = new MapTransitions(previous, next);
        transition.checkMap();
        transition.checkMembers();
        transition.subjectKind = "shard";
        for (int index = 0; index < next.getShardsCount(); index++) {
            transition.subjectId = index;
            transition.checkRecord(next.getShards(index));
            if (!previous.getShards(index).equals(next.getShards(index))) {
                transition.checkChange(previous.getShards(index), next.getShards(index));
            }
        }
    }

    private void checkMap() {
        requireRule(
                next.getClusterId().equals(previous.getClusterId())
                        && next.getSitesList().equals(previous.getSitesList())
                        && next.getShardsCount() == previous.getShardsCount(),
                "cluster_id, sites and the shard count are constant");
        requireRule(
                next.getVersion() > previous.getVersion() && MapBranches.descendsFrom(next, previous),
                "a map descends from its predecessor, with a higher version");
        requireRule(next.getLastMemberId() >= previous.getLastMemberId(), "last_member_id never falls");
        requireRule(
                !ProvisionalMaps.isProvisional(next)
                        || MapBranches.hashLayout(next) == MapBranches.hashLayout(previous),
                "a provisional map keeps the layout");
    }

    private void checkMembers() {
        Map<Integer, Member> previousMembers = indexMembers(previous);
        subjectKind = "member";
        for (Member member : next.getMembersList()) {
            subjectId = member.getMemberId();
            Member before = previousMembers.get(member.getMemberId());
            requireRule(
                    before == null
                            ? member.getMemberId() > previous.getLastMemberId()
                                    && member.getMemberId() <= next.getLastMemberId()
                            : before.getNodeName().equals(member.getNodeName())
                                    && before.getSite() == member.getSite()
                                    && before.getAdmissionToken() == member.getAdmissionToken(),
                    "a member id names one disk of one node");
        }
    }

    private void checkRecord(Shard shard) {
        requireRule(shard.getMemberIdsCount() == next.getSitesCount(), "a shard has one member for each site");
        for (int site = 0; site < shard.getMemberIdsCount(); site++) {
            Join join = ShardRecords.findJoin(shard, site);
            int sourceId = ShardRecords.getSourceId(shard, site);
            requireRule(
                    (join != null) == SiteSets.contains(shard.getJoiningSites(), site), "joining_sites matches joins");
            requireRule(
                    isInSite(shard.getMemberIds(site), site)
                            && (sourceId == ShardRecords.NO_MEMBER || isInSite(sourceId, site)),
                    "a site's member and former voter are members of that site");
        }
        for (int memberId : shard.getRecoverySourceIdsList()) {
            requireRule(
                    shard.getIsRecovering() && nextMembers.containsKey(memberId),
                    "recovery_source_ids are members, during a recovery");
        }
    }

    private void checkChange(Shard before, Shard after) {
        requireRule(after.getEpoch() == next.getVersion(), "a changed shard has the new version as its epoch");
        for (int site = 0; site < after.getMemberIdsCount(); site++) {
            int sourceId = ShardRecords.getSourceId(after, site);
            requireRule(
                    sourceId == ShardRecords.NO_MEMBER
                            || sourceId == ShardRecords.getSourceId(before, site)
                            || ShardRecords.getJoinEpoch(before, site, sourceId) != 0,
                    "a member holds its site's votes only after a join");
        }
        int sourceCount = ShardRecords.countSources(after, _ -> true);
        requireRule(
                sourceCount >= Math.min(ShardRecords.getMajority(after), ShardRecords.countSources(before, _ -> true))
                        || (after.getIsRecovering() && after.getGeneration() != before.getGeneration()),
                "only a recovery with a new generation gives up a majority of the sources");
        requireRule(
                after.getResetToken() == before.getResetToken() || after.getGeneration() != before.getGeneration(),
                "a new reset_token comes with a new generation");
        for (int memberId : before.getRecoverySourceIdsList()) {
            requireRule(
                    !after.getIsRecovering()
                            || after.getRecoverySourceIdsList().contains(memberId)
                            || ShardRecords.isEvicted(next, memberId),
                    "a recovery releases no source before it ends");
        }
    }

    private boolean isInSite(int memberId, int site) {
        Member member = nextMembers.get(memberId);
        return member != null && member.getSite() == site;
    }

    private void requireRule(boolean isSatisfied, String rule) {
        if (!isSatisfied) {
            throw new InvariantViolationError("Invalid shard map transition: previousVersion=%d, %s=%d, rule=\"%s\""
                    .formatted(previous.getVersion(), subjectKind, subjectId, rule));
        }
    }

    private static Map<Integer, Member> indexMembers(ShardMap shardMap) {
        return shardMap.getMembersList().stream().collect(Collectors.toMap(Member::getMemberId, member -> member));
    }
}
