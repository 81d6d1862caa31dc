package io.kopra.core.model;

import com.google.common.collect.Streams;
import io.kopra.api.Shards;
import io.kopra.api.proto.Backfill;
import io.kopra.api.proto.Join;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.MemberState;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.proto.NodeRecord;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Questions about the members and shard records of a map. */
public final class ShardRecords {
    /** The id of no member. */
    public static final int NO_MEMBER = 0;

    /** The group whose one row is the committed shard map. */
    public static final String SYSTEM_GROUP_ID = Shards.SYSTEM_GROUP_ID;

    private ShardRecords() {}

    /** Returns the record of the shard that stores the map itself. */
    public static Shard getSystemShard(ShardMap shardMap) {
        return shardMap.getShards(computeSystemShard(shardMap));
    }

    public static int computeSystemShard(ShardMap shardMap) {
        return Shards.computeShard(SYSTEM_GROUP_ID, shardMap.getShardsCount());
    }

    public static @Nullable Member findMember(ShardMap shardMap, Predicate<Member> filter) {
        return shardMap.getMembersList().stream().filter(filter).findFirst().orElse(null);
    }

    public static @Nullable Member findMemberById(ShardMap shardMap, int memberId) {
        return findMember(shardMap, member -> member.getMemberId() == memberId);
    }

    public static @Nullable Member findMemberByName(ShardMap shardMap, String nodeName) {
        return findMember(shardMap, member -> member.getNodeName().equals(nodeName));
    }

    /** Returns the nodes whose shards may have moved while they were down, and whose maps then lack the new voters. */
    public static List<String> listFormerVoterAddresses(ShardMap shardMap, int ownMemberId) {
        return Stream.concat(
                        shardMap.getRemovedAddressesList().stream(),
                        shardMap.getMembersList().stream()
                                .filter(member -> member.getMemberId() != ownMemberId
                                        && member.getState() != MemberState.ACTIVE
                                        && member.getState() != MemberState.INVITED)
                                .map(Member::getAddress))
                .toList();
    }

    /** Returns whether the member is abandoned or removed, and so may remember a history that an operator has given up. */
    public static boolean isEvicted(ShardMap shardMap, int memberId) {
        Member member = findMemberById(shardMap, memberId);
        return member == null || member.getIsAbandoned();
    }

    /**
     * Returns whether a member's report of a loss on the disk of {@code own} may concern only a history that an operator has
     * given up. An abandoned member discards such records when it adopts a map; see {@link #listUnrelatedMemberIds}.
     */
    public static boolean isLossReportIgnored(ShardMap shardMap, NodeRecord own, int senderId, long senderMapVersion) {
        return isEvicted(shardMap, senderId)
                && (senderMapVersion < shardMap.getVersion()
                        || shardMap.getShardsList().stream()
                                .filter(shard -> isStoredBy(shard, own.getSite(), own.getMemberId()))
                                .flatMapToInt(ShardRecords::streamSourceIds)
                                .noneMatch(memberId -> memberId == senderId));
    }

    /**
     * If {@code next} abandons {@code own}, returns the members that had no votes in any shard in which it keeps its own. Its
     * records of those protect no commit, and may describe a history that a forced start has given up. The result
     * also has the members that only the branch of {@code previous} has added, and those of {@link #streamRenewedMemberIds}.
     */
    public static List<Integer> listUnrelatedMemberIds(ShardMap previous, ShardMap next, NodeRecord own) {
        IntStream undoneIds = IntStream.concat(
                MapBranches.streamUndoneMemberIds(previous, next), streamRenewedMemberIds(previous, next, own));
        if (!isEvicted(next, own.getMemberId())) {
            return undoneIds.boxed().toList();
        }
        Set<Integer> relatedIds = IntStream.range(0, next.getShardsCount())
                .filter(index -> getSourceId(previous.getShards(index), own.getSite()) == own.getMemberId()
                        && getSourceId(next.getShards(index), own.getSite()) == own.getMemberId())
                .flatMap(index -> streamSourceIds(previous.getShards(index)))
                .boxed()
                .collect(Collectors.toSet());
        return IntStream.concat(
                        undoneIds,
                        next.getMembersList().stream()
                                .mapToInt(Member::getMemberId)
                                .filter(memberId -> memberId != own.getMemberId() && !relatedIds.contains(memberId)))
                .distinct()
                .boxed()
                .toList();
    }

    /**
     * Returns the members that share no shard with {@code own}, and have got a new generation in one of theirs. They have started
     * without its answer, so its records of them may describe a history that the generation has ended.
     */
    private static IntStream streamRenewedMemberIds(ShardMap previous, ShardMap next, NodeRecord own) {
        Set<Integer> memberIds = IntStream.range(0, next.getShardsCount())
                .filter(index -> getGeneration(previous.getShards(index)) != getGeneration(next.getShards(index)))
                .flatMap(index -> streamSourceIds(next.getShards(index)))
                .boxed()
                .collect(Collectors.toCollection(TreeSet::new));
        for (int index = 0; index < next.getShardsCount() && !memberIds.isEmpty(); index++) {
            Shard shard = next.getShards(index);
            if (isStoredBy(shard, own.getSite(), own.getMemberId())) {
                shard.getMemberIdsList().forEach(memberIds::remove);
                streamCopySourceIds(shard).forEach(memberIds::remove);
            }
        }
        return memberIds.stream().mapToInt(Integer::intValue);
    }

    /** Returns whether no data of member {@code skippedId} counts in any shard that {@code forced} stores. */
    public static boolean isEvictedFromShards(ShardMap shardMap, int skippedId, Member forced) {
        Member skipped = findMemberById(shardMap, skippedId);
        return skipped == null
                || (skipped.getIsAbandoned()
                        && shardMap.getShardsList().stream()
                                .filter(shard -> isStoredBy(shard, forced.getSite(), forced.getMemberId()))
                                .flatMapToInt(shard -> IntStream.concat(streamSourceIds(shard), streamJoinerIds(shard)))
                                .noneMatch(memberId -> memberId == skippedId));
    }

    /**
     * Returns the generation of the messages that the shard's groups enqueue, which is 0 only if it has never lost commits. Data
     * formats 1 to 6 counted losses and gave every message generation 0, so their count is an unused generation too.
     */
    public static long getGeneration(Shard shard) {
        return shard.getGeneration() != 0 ? shard.getGeneration() : shard.getRecoveryCount();
    }

    /** Returns {@code shard} without the fields that change within an epoch. */
    public static Shard clearTransfers(Shard shard) {
        return shard.toBuilder()
                .clearLearnerIds()
                .clearBackfills()
                .clearRetainedMemberIds()
                .build();
    }

    public static int getMajority(Shard shard) {
        return shard.getMemberIdsCount() / 2 + 1;
    }

    /** Returns whether a member joins in the place of a voter that still has its data. */
    public static boolean hasCutover(Shard shard) {
        return shard.getJoinsCount() > 0
                && shard.getJoinsList().stream().anyMatch(join -> join.getFormerMemberId() != NO_MEMBER);
    }

    public static @Nullable Join findJoin(Shard shard, int site) {
        for (int index = 0; index < shard.getJoinsCount(); index++) {
            if (shard.getJoins(index).getSite() == site) {
                return shard.getJoins(index);
            }
        }
        return null;
    }

    /** Returns the epoch at which the member started to join, or 0 if it is not to copy the shard. */
    public static long getJoinEpoch(Shard shard, int site, int memberId) {
        Join join = findJoin(shard, site);
        return join != null && !join.getIsVacant() && shard.getMemberIds(site) == memberId ? join.getEpoch() : 0;
    }

    /** Returns the member that votes for {@code site}, or {@link #NO_MEMBER} while the site is joining. */
    public static int getVoterId(Shard shard, int site) {
        return SiteSets.contains(shard.getJoiningSites(), site) ? NO_MEMBER : shard.getMemberIds(site);
    }

    /** Returns the member that holds every vote of {@code site}: its voter, its former voter, or {@link #NO_MEMBER}. */
    public static int getSourceId(Shard shard, int site) {
        Join join = findJoin(shard, site);
        return join == null ? shard.getMemberIds(site) : join.getFormerMemberId();
    }

    /**
     * Returns the members that joining members copy from. In a recovery that includes the joining members and {@code
     * recovery_source_ids}, which may hold the only rows that are left.
     */
    public static IntStream streamCopySourceIds(Shard shard) {
        return shard.getIsRecovering()
                ? Streams.concat(
                                streamSourceIds(shard),
                                streamJoinerIds(shard),
                                shard.getRecoverySourceIdsList().stream().mapToInt(Integer::intValue))
                        .distinct()
                : streamSourceIds(shard);
    }

    /** Returns the members from which a voter or a learner may fetch rows. */
    public static IntStream streamRowSourceIds(Shard shard) {
        return IntStream.concat(
                streamSourceIds(shard),
                shard.getRetainedMemberIdsList().stream().mapToInt(Integer::intValue));
    }

    /** Returns the members that hold every vote of their site. */
    public static IntStream streamSourceIds(Shard shard) {
        return IntStream.range(0, shard.getMemberIdsCount())
                .map(site -> getSourceId(shard, site))
                .filter(memberId -> memberId != NO_MEMBER);
    }

    /** Returns whether the node is joining the shard, and {@code copiedJoinEpoch} is the epoch of that join. */
    public static boolean hasCopied(Shard shard, NodeRecord node, @Nullable Long copiedJoinEpoch) {
        return copiedJoinEpoch != null && copiedJoinEpoch == getJoinEpoch(shard, node.getSite(), node.getMemberId());
    }

    /** Returns the shards in which the node holds its site's votes, or has finished a copy and may have become a voter. */
    public static BitSet findReliedOnShards(ShardMap shardMap, NodeRecord node, Map<Integer, Long> copiedJoinEpochs) {
        BitSet shards = new BitSet();
        for (int index = 0; index < shardMap.getShardsCount(); index++) {
            Shard shard = shardMap.getShards(index);
            shards.set(
                    index,
                    getSourceId(shard, node.getSite()) == node.getMemberId()
                            || hasCopied(shard, node, copiedJoinEpochs.get(index)));
        }
        return shards;
    }

    /** Returns the joining members that a node has been admitted as. */
    public static IntStream streamJoinerIds(Shard shard) {
        return shard.getJoinsList().stream()
                .filter(join -> !join.getIsVacant())
                .mapToInt(join -> shard.getMemberIds(join.getSite()));
    }

    /** Returns the members that may vote in a fallback: each site's source, or its joining member if it has none. */
    public static IntStream streamReconfigurationAcceptorIds(Shard systemShard) {
        return IntStream.concat(
                streamSourceIds(systemShard),
                systemShard.getJoinsList().stream()
                        .filter(join -> !join.getIsVacant() && join.getFormerMemberId() == NO_MEMBER)
                        .mapToInt(join -> systemShard.getMemberIds(join.getSite())));
    }

    /** Returns whether the member must keep the shard's data. */
    public static boolean isStoredBy(Shard shard, int site, int memberId) {
        return shard.getMemberIds(site) == memberId
                || getSourceId(shard, site) == memberId
                || shard.getRecoverySourceIdsList().contains(memberId);
    }

    /** Like {@link #isStoredBy}, and includes a retained copy. That counts in no quorum. */
    public static boolean isKeptBy(Shard shard, int site, int memberId) {
        return isStoredBy(shard, site, memberId)
                || shard.getRetainedMemberIdsList().contains(memberId);
    }

    public static boolean isLearner(Shard shard, int memberId) {
        return shard.getLearnerIdsCount() > 0 && shard.getLearnerIdsList().contains(memberId);
    }

    /** Returns whether a member other than the voters has data of the shard, or a voter may lack some. */
    public static boolean isInTransfer(Shard shard) {
        return shard.getJoinsCount() + shard.getLearnerIdsCount() + shard.getBackfillsCount() > 0;
    }

    /** Returns whether a member copies the shard in the place of a voter whose data is lost. */
    public static boolean isRebuilding(Shard shard) {
        return shard.getBackfillsCount() > shard.getRetainedMemberIdsCount()
                || shard.getJoinsList().stream()
                        .anyMatch(join -> join.getFormerMemberId() == NO_MEMBER && !join.getIsVacant());
    }

    public static @Nullable Backfill findBackfill(Shard shard, int site) {
        for (int index = 0; index < shard.getBackfillsCount(); index++) {
            if (shard.getBackfills(index).getSite() == site) {
                return shard.getBackfills(index);
            }
        }
        return null;
    }

    /** Like {@link #countSources}, without those that may lack rows. A majority of these has the rows of every group. */
    public static int countIntactSources(Shard shard, IntPredicate memberFilter) {
        return countMembers(
                shard, site -> findBackfill(shard, site) == null ? getSourceId(shard, site) : NO_MEMBER, memberFilter);
    }

    /** Like {@link #countVoters}, without those that may lack rows. */
    public static int countIntactVoters(Shard shard, IntPredicate memberFilter) {
        return countMembers(
                shard, site -> findBackfill(shard, site) == null ? getVoterId(shard, site) : NO_MEMBER, memberFilter);
    }

    public static int countVoters(Shard shard, IntPredicate memberFilter) {
        return countMembers(shard, site -> getVoterId(shard, site), memberFilter);
    }

    public static int countSources(Shard shard, IntPredicate memberFilter) {
        return countMembers(shard, site -> getSourceId(shard, site), memberFilter);
    }

    private static int countMembers(Shard shard, IntFunction<Integer> memberIdBySite, IntPredicate memberFilter) {
        int count = 0;
        for (int site = 0; site < shard.getMemberIdsCount(); site++) {
            int memberId = memberIdBySite.apply(site);
            count += memberId != NO_MEMBER && memberFilter.test(memberId) ? 1 : 0;
        }
        return count;
    }

    /** Returns the shards that store data on {@code lostMemberIds}, and have no majority of intact sources without them. */
    public static List<Integer> listShardsLosingMajority(ShardMap shardMap, Set<Integer> lostMemberIds) {
        return IntStream.range(0, shardMap.getShardsCount())
                .filter(index -> {
                    Shard shard = shardMap.getShards(index);
                    return countSources(shard, lostMemberIds::contains) > 0
                            && countIntactSources(shard, id -> !lostMemberIds.contains(id)) < getMajority(shard);
                })
                .boxed()
                .toList();
    }

    public static boolean isSystemGroup(String groupId) {
        return groupId.equals(SYSTEM_GROUP_ID);
    }
}
