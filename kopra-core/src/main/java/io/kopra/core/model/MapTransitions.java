package io.kopra.core.model;

import io.kopra.api.KopraException;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Join;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.MemberState;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** The rules that hold between a shard map and its successor, whether that is committed, forced or chosen by a fallback. */
public final class MapTransitions {
    private final ShardMap previous;
    private final ShardMap next;
    private final Map<Integer, Member> nextMembers;
    private final boolean isOperatorInput;

    /** The member or shard that is being checked, for the error message. */
    private String subjectKind = "version";

    private long subjectId;

    private MapTransitions(ShardMap previous, ShardMap next, boolean isOperatorInput) {
        this.isOperatorInput = isOperatorInput;
        this.previous = previous;
        this.next = next;
        nextMembers = indexMembers(next);
        subjectId = next.getVersion();
    }

    /** Throws {@link InvariantViolationError} unless {@code next} may follow {@code previous}. Precedes its proposal. */
    public static void checkTransition(ShardMap previous, ShardMap next) {
        new MapTransitions(previous, next, false).checkSuccessor();
    }

    /** Like {@link #checkTransition} for the result of an operator's change, but throws {@link KopraException}. */
    public static void checkOperatorChange(ShardMap previous, ShardMap next) {
        new MapTransitions(previous, next, true).checkSuccessor();
    }

    /** Throws {@link KopraException} unless {@code selected} is a well-formed map of the cluster that {@code own} describes. */
    public static void checkSelectedMap(ShardMap own, ShardMap selected) {
        MapTransitions transition = new MapTransitions(own, selected, true);
        transition.checkConstants();
        transition.requireRule(transition.nextMembers.size() == selected.getMembersCount(), "member ids are distinct");
        for (Member member : selected.getMembersList()) {
            transition.requireRule(
                    member.getState() != MemberState.UNRECOGNIZED
                            && Integer.compareUnsigned(member.getSite(), selected.getSitesCount()) < 0,
                    "a member has a known state and site");
        }
        transition.checkShards();
    }

    private void checkSuccessor() {
        checkConstants();
        checkMap();
        checkMembers();
        checkShards();
        for (int index = 0; index < next.getShardsCount(); index++) {
            subjectId = index;
            if (!previous.getShards(index).equals(next.getShards(index))) {
                checkChange(previous.getShards(index), next.getShards(index));
            }
        }
    }

    private void checkShards() {
        subjectKind = "shard";
        for (int index = 0; index < next.getShardsCount(); index++) {
            subjectId = index;
            checkRecord(next.getShards(index));
            checkCopies(next.getShards(index));
        }
    }

    private void checkConstants() {
        requireRule(
                next.getClusterId().equals(previous.getClusterId())
                        && next.getSitesList().equals(previous.getSitesList())
                        && next.getShardsCount() == previous.getShardsCount(),
                "cluster_id, sites and the shard count are constant");
    }

    private void checkMap() {
        requireRule(
                next.getVersion() > previous.getVersion() && MapBranches.descendsFrom(next, previous),
                "a map descends from its predecessor, with a higher version");
        requireRule(next.getLastMemberId() >= previous.getLastMemberId(), "last_member_id never falls");
        requireRule(next.getClusterVersion() >= previous.getClusterVersion(), "cluster_version never falls");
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
            requireRule(
                    before == null || MemberLifecycle.fromMember(before).canBecome(MemberLifecycle.fromMember(member)),
                    "a member follows its lifecycle");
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

    private void checkCopies(Shard shard) {
        int learnerSites = 0;
        for (int memberId : shard.getLearnerIdsList()) {
            requireRule(
                    !ShardRecords.isEvicted(next, memberId) && !shard.getIsRecovering(),
                    "learner_ids are members, outside a recovery");
            int site = Objects.requireNonNull(nextMembers.get(memberId)).getSite();
            requireRule(
                    !SiteSets.contains(learnerSites, site) && !ShardRecords.isKeptBy(shard, site, memberId),
                    "a site has at most one learner, which has no other role in the shard");
            learnerSites |= SiteSets.of(site);
        }
        for (int memberId : shard.getRetainedMemberIdsList()) {
            requireRule(
                    nextMembers.containsKey(memberId)
                            && shard.getBackfillsCount() > 0
                            && ShardRecords.countSources(shard, id -> id == memberId) == 0,
                    "retained_member_ids are members without votes, during a backfill");
        }
    }

    private void checkReleases(Shard before, Shard after) {
        ShardRecords.streamRowSourceIds(before)
                .filter(memberId -> after.getBackfillsCount() > 0 && !ShardRecords.isEvicted(next, memberId))
                .forEach(memberId -> requireRule(
                        ShardRecords.isKeptBy(
                                after,
                                Objects.requireNonNull(nextMembers.get(memberId))
                                        .getSite(),
                                memberId),
                        "no copy is released while a voter lacks rows"));
    }

    private void checkChange(Shard before, Shard after) {
        checkReleases(before, after);
        requireRule(
                after.getEpoch() == next.getVersion()
                        || ShardRecords.clearTransfers(after).equals(ShardRecords.clearTransfers(before)),
                "a changed shard has the new version as its epoch");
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
            String message = "Invalid shard map transition: previousVersion=%d, %s=%d, rule=\"%s\""
                    .formatted(previous.getVersion(), subjectKind, subjectId, rule);
            if (isOperatorInput) {
                throw new KopraException(ErrorCode.INVALID_REQUEST, message + ". Nothing was changed");
            }
            throw new InvariantViolationError(message);
        }
    }

    private static Map<Integer, Member> indexMembers(ShardMap shardMap) {
        return shardMap.getMembersList().stream()
                .collect(Collectors.toMap(Member::getMemberId, member -> member, (first, _) -> first));
    }
}
