package io.kopra.core.membership;

import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.MemberState;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.model.ClusterVersions;
import io.kopra.core.model.MemberLifecycle;
import io.kopra.core.model.MemberNames;
import io.kopra.core.model.ProvisionalMaps;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.model.TargetShards;
import io.kopra.core.proto.AdmissionRequest;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Computes the controller's next shard map from the current one and what it has observed. It performs no I/O. */
final class MapPlanner {
    private final ShardMap shardMap;
    private final Observations observations;
    private final SetMultimap<Integer, Integer> oversizedShards;
    private final MapEditor editor;
    private final ShardMoves moves;

    private final Consumer<Member> onWaitForSpace;

    private MapPlanner(
            ShardMap shardMap,
            Observations observations,
            SetMultimap<Integer, Integer> oversizedShards,
            Consumer<Member> onWaitForSpace) {
        this.onWaitForSpace = onWaitForSpace;
        this.oversizedShards = oversizedShards;
        this.shardMap = shardMap;
        this.observations = observations;
        editor = new MapEditor(shardMap);
        moves = new ShardMoves(shardMap, observations, editor);
    }

    /** Returns the next map, or {@code shardMap} itself if nothing can or needs to change now. */
    static ShardMap planMap(ShardMap shardMap, Observations observations) {
        return planMap(shardMap, observations, ImmutableSetMultimap.of(), /* isSystemGroupReadable= */ true, _ -> {});
    }

    /**
     * {@code oversizedShards} is the result of {@link OversizedShards#updateShards}. {@code onWaitForSpace} gets the target of each
     * shard that stays where it is for lack of disk space.
     */
    static ShardMap planMap(
            ShardMap shardMap,
            Observations observations,
            SetMultimap<Integer, Integer> oversizedShards,
            boolean isSystemGroupReadable,
            Consumer<Member> onWaitForSpace) {
        MapPlanner planner = new MapPlanner(shardMap, observations, oversizedShards, onWaitForSpace);
        for (Member forced : shardMap.getMembersList()) {
            Set<Integer> abandonedIds = planner.chooseAbandonedMembers(forced);
            if (!abandonedIds.isEmpty()) {
                return planner.abandonMembers(abandonedIds, forced);
            }
        }
        if (ProvisionalMaps.isProvisional(shardMap)) {
            return planner.planProvisionalMap();
        }
        planner.moves.finishSteps(isSystemGroupReadable);
        planner.admitNodes();
        planner.vacateAbandonedMembers();
        planner.renewEpochs();
        planner.convertToBlockLayout();
        for (int site = 0; site < shardMap.getSitesCount(); site++) {
            planner.updateAbsences(site);
            planner.moveShards(site, planner.assignTargets(site));
        }
        planner.removeDrainedMembers();
        planner.mergeEpochs();
        return planner.editor.buildMap();
    }

    /**
     * A member that answers has adopted this map, and so has no later one. If the others are a minority of each shard, no
     * lost map can have moved its data or completed a restore.
     */
    private ShardMap planProvisionalMap() {
        if (shardMap.getShardsList().stream().noneMatch(this::hasSilentMajority)) {
            return ProvisionalMaps.markConfirmed(shardMap).toBuilder()
                    .setVersion(shardMap.getVersion() + 1)
                    .build();
        }
        renewEpochs();
        return editor.buildMap();
    }

    /** A recovering shard has no majority to wait for, and gets one only by admissions, which need a confirmed map. */
    private boolean hasSilentMajority(Shard shard) {
        return !shard.getIsRecovering()
                && ShardRecords.streamReconfigurationAcceptorIds(shard)
                                .filter(id -> !observations.isLive(id))
                                .count()
                        >= ShardRecords.getMajority(shard);
    }

    /**
     * A member that was forced to start, and those that it skipped, may hold different histories, so one side must be
     * rebuilt. That is the forced member if a skipped one has returned, because nothing is lost then. But a forced
     * member serves no group yet, so if a shard would have no majority without those, the skipped side is rebuilt.
     */
    private Set<Integer> chooseAbandonedMembers(Member forced) {
        Set<Integer> forcedSide = Set.of(forced.getMemberId());
        Set<Integer> skippedIds = observations.skippedIds().getOrDefault(forced.getMemberId(), List.of()).stream()
                .filter(id -> !ShardRecords.isEvictedFromShards(shardMap, id, forced))
                .collect(Collectors.toSet());
        if (skippedIds.stream().anyMatch(observations::isLive) && canRebuildWithout(forcedSide)) {
            if (forced.getMemberId() == shardMap.getRecoveryMemberId()) {
                return Set.of(); // No other member can change the map until the system shard has a majority.
            }
            boolean staysAvailable = hasMajorityWithout(
                    forcedSide, _ -> true, id -> observations.isLive(id) && !observations.isForced(id));
            return staysAvailable || !canServeWithout(skippedIds, forced) ? forcedSide : skippedIds;
        }
        Set<Integer> silentIds =
                skippedIds.stream().filter(id -> !observations.isLive(id)).collect(Collectors.toSet());
        return !silentIds.isEmpty() && canServeWithout(silentIds, forced) ? silentIds : Set.of();
    }

    /** A member that another shard still needs is given up only in the shards of {@code forced}. */
    private ShardMap abandonMembers(Set<Integer> abandonedIds, Member forced) {
        // The abandoned history may include maps.
        MapEditor forcedEditor = new MapEditor(shardMap, shardMap.getVersion() + OperatorChanges.FORCED_VERSION_STEP);
        if (canRebuildWithout(abandonedIds)) {
            OperatorChanges.vacateMembers(forcedEditor, abandonedIds);
        } else {
            shardMap.getMembersList().stream()
                    .filter(member -> abandonedIds.contains(member.getMemberId()))
                    .forEach(member -> forcedEditor.abandonMember(member, forced));
        }
        return forcedEditor.buildMap();
    }

    private void vacateAbandonedMembers() {
        for (Member member : editor.listMembers()) {
            // No other member can change the map until the executor of a recovery has handed it over.
            if (member.getIsAbandoned()
                    && member.getMemberId() != shardMap.getRecoveryMemberId()
                    && canRebuildWithout(Set.of(member.getMemberId()))) {
                OperatorChanges.vacateMembers(editor, Set.of(member.getMemberId()));
            }
        }
    }

    /** Admits empty nodes. That gives up the old member's disk, which may only be unmounted. */
    private void admitNodes() {
        for (Member member : editor.listMembers()) {
            AdmissionRequest request = observations.admissionRequests().get(member.getMemberId());
            if (request != null && canRebuildWithout(Set.of(member.getMemberId()))) {
                boolean isRetiring =
                        member.getState() == MemberState.DRAINING || member.getState() == MemberState.LEAVING;
                editor.replaceLostMember(
                        member,
                        member.toBuilder()
                                .setAdmissionToken(request.getToken())
                                .setState(isRetiring ? member.getState() : MemberState.ACTIVE));
                // `add` and `replace` name the siblings themselves. Only a member that was declared lost is invited
                // with shards.
                if (!isRetiring
                        && (member.getState() != MemberState.INVITED
                                || shardMap.getShardsList().stream()
                                        .anyMatch(shard ->
                                                shard.getMemberIds(member.getSite()) == member.getMemberId()))) {
                    inviteSiblings(member, request.getSiblingAddressesList());
                }
            }
        }
    }

    /** A node that has lost its data may return with more members than it had. */
    private void inviteSiblings(Member firstMember, List<String> addresses) {
        for (int index = 0; index < addresses.size(); index++) {
            String name = MemberNames.formatName(firstMember.getNodeName(), index + 1);
            String address = addresses.get(index);
            if (editor.listMembers().stream()
                    .noneMatch(member -> member.getNodeName().equals(name)
                            || member.getAddress().equals(address))) {
                editor.addMember(Member.newBuilder()
                        .setNodeName(name)
                        .setSite(firstMember.getSite())
                        .setAddress(address)
                        .setState(MemberState.INVITED));
            }
        }
    }

    /** Returns whether each shard that {@code memberIds} hold has a majority of other sources that answer. */
    private boolean canRebuildWithout(Set<Integer> memberIds) {
        return hasMajorityWithout(memberIds, _ -> true, observations::isLive);
    }

    /**
     * Like {@link #canRebuildWithout}, for only the shards that {@code forced} stores. The members must not be left to wait for
     * the rebuild of an abandoned member that waits for theirs.
     */
    private boolean canServeWithout(Set<Integer> memberIds, Member forced) {
        Predicate<Shard> isForcedShard =
                shard -> ShardRecords.isStoredBy(shard, forced.getSite(), forced.getMemberId());
        return hasMajorityWithout(memberIds, isForcedShard, observations::isLive)
                && (canRebuildWithout(memberIds) || canRebuildInTurn(abandonMembers(memberIds, forced), memberIds));
    }

    /** Returns whether {@code memberIds} could be rebuilt if all nodes ran, after any other abandoned members that they need. */
    private static boolean canRebuildInTurn(ShardMap shardMap, Set<Integer> memberIds) {
        Set<Integer> waitingIds = shardMap.getMembersList().stream()
                .filter(Member::getIsAbandoned)
                .map(Member::getMemberId)
                .collect(Collectors.toCollection(HashSet::new));
        while (true) {
            List<Integer> rebuiltIds = waitingIds.stream()
                    .filter(id -> shardMap.getShardsList().stream()
                            .filter(shard -> ShardRecords.streamSourceIds(shard).anyMatch(sourceId -> sourceId == id))
                            .allMatch(shard -> shard.getMemberIdsCount() - 1 - countVacantJoins(shard, waitingIds)
                                    >= ShardRecords.getMajority(shard)))
                    .toList();
            if (rebuiltIds.isEmpty()) {
                return Collections.disjoint(waitingIds, memberIds);
            }
            rebuiltIds.forEach(waitingIds::remove);
        }
    }

    private static long countVacantJoins(Shard shard, Set<Integer> memberIds) {
        return shard.getJoinsList().stream()
                .filter(join -> join.getFormerMemberId() == ShardRecords.NO_MEMBER
                        && join.getIsVacant()
                        && memberIds.contains(shard.getMemberIds(join.getSite())))
                .count();
    }

    private boolean hasMajorityWithout(
            Set<Integer> memberIds, Predicate<Shard> shardFilter, IntPredicate sourceFilter) {
        return IntStream.range(0, shardMap.getShardsCount())
                .mapToObj(editor::getShard)
                .filter(shardFilter)
                .filter(shard -> ShardRecords.countSources(shard, memberIds::contains) > 0)
                .allMatch(shard ->
                        ShardRecords.countIntactSources(shard, id -> !memberIds.contains(id) && sourceFilter.test(id))
                                >= ShardRecords.getMajority(shard));
    }

    /** Leaders drop the votes of an earlier epoch, among them those that a starting member's disk may have lost. */
    private void renewEpochs() {
        for (Member member : editor.listMembers()) {
            Long token = observations.epochTokens().get(member.getMemberId());
            if (token != null && token != member.getEpochToken()) {
                editor.updateMember(member.toBuilder().setEpochToken(token));
                IntStream.range(0, shardMap.getShardsCount())
                        .filter(index ->
                                ShardRecords.isStoredBy(editor.getShard(index), member.getSite(), member.getMemberId()))
                        .forEach(editor::renewEpoch);
            }
        }
    }

    private void updateAbsences(int site) {
        List<Member> members = listMembers(site);
        // With one site, the dead node holds the only copy of its shards.
        boolean hasSubstitute = shardMap.getSitesCount() > 1
                && members.stream()
                        .anyMatch(member ->
                                member.getState() == MemberState.ACTIVE && observations.isLive(member.getMemberId()));
        for (Member member : members) {
            if (member.getState() == MemberState.ABSENT && observations.isLive(member.getMemberId())) {
                editor.setLifecycle(member.toBuilder(), new MemberLifecycle.Active());
            } else if (isOwner(member)
                    && hasSubstitute
                    && observations.deadIds().contains(member.getMemberId())) {
                editor.setLifecycle(member.toBuilder(), new MemberLifecycle.Absent());
            }
        }
    }

    /** An invited node gets target shards only when it is admitted, unless it has inherited them. */
    static boolean isOwner(Member member) {
        return member.getState() == MemberState.ACTIVE
                || (member.getState() == MemberState.INVITED && member.getShardCount() > 0);
    }

    /** Spreads the contiguous ranges of an earlier data format, once no other move is pending and every member answers. */
    private void convertToBlockLayout() {
        List<Member> members = editor.listMembers();
        if (shardMap.getHasBlockLayout()
                || shardMap.getSitesCount() == 1
                || !members.stream().allMatch(member -> observations.canJoin(member.getMemberId()))
                || ShardMaps.countPendingMoves(editor.buildMap()) > 0) {
            return;
        }
        BlockLayout.assignShards(members.stream().filter(MapPlanner::isOwner).toList(), shardMap.getShardsCount())
                .forEach(owner -> editor.updateMember(owner.toBuilder()));
        editor.markBlockLayout();
    }

    /** Returns the members of the site that are to store its shards. */
    private List<Member> assignTargets(int site) {
        List<Member> members = listMembers(site);
        List<Member> owners = BlockBalancer.balanceSite(
                members.stream().filter(MapPlanner::isOwner).toList(),
                editor.listMembers().stream()
                        .filter(member -> member.getSite() != site)
                        .toList(),
                shardMap.getShardsCount(),
                index -> ShardRecords.getSourceId(editor.getShard(index), site));
        members.stream()
                .filter(member -> !isOwner(member))
                .forEach(member -> editor.updateMember(TargetShards.setShards(member.toBuilder(), new BitSet())));
        owners.forEach(owner -> editor.updateMember(owner.toBuilder()));
        return owners;
    }

    private void moveShards(int site, List<Member> owners) {
        if (owners.stream().allMatch(owner -> isSettled(owner, site))) {
            return;
        }
        MoveLimits limits = new MoveLimits(observations, oversizedShards);
        Map<Integer, Member> ownersById = Maps.uniqueIndex(owners, Member::getMemberId);
        Map<Integer, Member> ownersByShard = new LinkedHashMap<>();
        for (Member owner : owners) {
            if (owner.getIsAbandoned()) {
                // A copy would continue from the abandoned history on its disk.
                reassignJoinsIfInCycle(owner, owners);
            }
            TargetShards.getShards(owner).stream().forEach(index -> {
                ownersByShard.put(index, owner);
                limits.addHolder(ShardRecords.getSourceId(editor.getShard(index), site));
                Member voter = ownersById.get(ShardRecords.getVoterId(editor.getShard(index), site));
                if (moves.isMoving(index, site)) {
                    limits.addMove(ownersById.getOrDefault(findReceiverId(index, site), owner));
                } else if (voter != null && ShardRecords.findBackfill(editor.getShard(index), site) != null) {
                    limits.addBackfill(voter);
                }
            });
        }
        ownersByShard.forEach((index, owner) -> {
            int holderId = ShardRecords.getSourceId(editor.getShard(index), site);
            if (holderId != owner.getMemberId() && !limits.hasDiskSpace(owner, index)) {
                limits.addWaitingShard(holderId);
            }
        });
        for (int index : orderShards(site, ownersByShard)) {
            Member owner = Objects.requireNonNull(ownersByShard.get(index));
            int memberId = editor.getShard(index).getMemberIds(site);
            int targetId = owner.getMemberId();
            Member receiver = owner;
            if (owner.getIsAbandoned()) {
                targetId = chooseSubstituteId(memberId, owners);
            } else if ((memberId != targetId || moves.isCopyBlockedByFullDisk(index, site))
                    && !(moves.isMoving(index, site) && editor.findLearnerId(index, site) == targetId)
                    && !limits.hasDiskSpace(owner, index)) {
                targetId = chooseTargetWithSpace(index, owner, ownersById, limits);
                receiver = ownersById.getOrDefault(targetId, owner);
                if (targetId == ShardRecords.NO_MEMBER) {
                    onWaitForSpace.accept(owner);
                }
            }
            boolean mayStart = memberId == targetId
                    || (receiver.equals(owner) ? limits.allowsPlannedMove(owner) : limits.allowsCopy(receiver));
            if (moves.tryMoveShard(index, site, targetId, mayStart)) {
                limits.addMove(receiver);
            }
        }
    }

    /** Returns the member that a running move copies the shard to. */
    private int findReceiverId(int index, int site) {
        int learnerId = editor.findLearnerId(index, site);
        return learnerId == ShardRecords.NO_MEMBER ? editor.getShard(index).getMemberIds(site) : learnerId;
    }

    /**
     * Returns the member that takes a shard for which {@code owner} has no disk space, or {@code NO_MEMBER}. The shard stays with
     * another owner. It leaves a member that is absent, gives up its shards or has no space for the rest of its copy, for the owner
     * with the most free space.
     */
    private int chooseTargetWithSpace(int index, Member owner, Map<Integer, Member> ownersById, MoveLimits limits) {
        int site = owner.getSite();
        int memberId = editor.getShard(index).getMemberIds(site);
        boolean isMoving = moves.isMoving(index, site);
        if (ownersById.containsKey(memberId)
                && !(isMoving && moves.isDownOrFull(memberId))
                && !moves.isCopyBlockedByFullDisk(index, site)) {
            return ShardRecords.NO_MEMBER;
        }
        int learnerId = editor.findLearnerId(index, site);
        if (ownersById.containsKey(learnerId) && observations.canJoin(learnerId)) {
            return learnerId;
        }
        return ownersById.values().stream()
                .filter(other -> !other.getIsAbandoned()
                        && observations.canJoin(other.getMemberId())
                        && limits.hasDiskSpace(other, index))
                .max(Comparator.comparingLong(limits::computeRemainingBytes))
                .map(Member::getMemberId)
                .orElse(isMoving && learnerId == ShardRecords.NO_MEMBER ? owner.getMemberId() : ShardRecords.NO_MEMBER);
    }

    /** A plan runs on the event loop, and most sites have nothing to move. */
    private boolean isSettled(Member owner, int site) {
        return !owner.getIsAbandoned()
                && TargetShards.getShards(owner).stream()
                        .allMatch(index -> ShardRecords.getVoterId(editor.getShard(index), site) == owner.getMemberId()
                                && editor.findLearnerId(index, site) == ShardRecords.NO_MEMBER
                                && !moves.isCopyBlockedByFullDisk(index, site));
    }

    /**
     * Alternates between the ranges that have one sender and one receiver, so that all of those work, and goes through each in order.
     * Scattered moves would split the term table, which every lease message carries, into thousands of ranges (journal/moves.md).
     */
    private int[] orderShards(int site, Map<Integer, Member> ownersByShard) {
        long[] keys = new long[ownersByShard.size()];
        int count = 0;
        long offset = 0;
        Member previousOwner = null;
        int previousSourceId = ShardRecords.NO_MEMBER;
        for (int index = 0; index < shardMap.getShardsCount(); index++) {
            Member owner = ownersByShard.get(index);
            int sourceId = ShardRecords.getSourceId(editor.getShard(index), site);
            if (owner != null) {
                offset = Objects.equals(owner, previousOwner) && sourceId == previousSourceId ? offset + 1 : 0;
                keys[count++] = offset << Integer.SIZE | index;
            }
            previousOwner = owner;
            previousSourceId = sourceId;
        }
        return Arrays.stream(keys).sorted().mapToInt(key -> (int) key).toArray();
    }

    /** Once all moves have ended, gives one epoch to the shards whose records are otherwise equal, so that they share batches. */
    private void mergeEpochs() {
        if (ShardMaps.countPendingMoves(shardMap) == 0 || ShardMaps.countPendingMoves(editor.buildMap()) > 0) {
            return;
        }
        IntStream.range(0, shardMap.getShardsCount())
                .boxed()
                .collect(Collectors.groupingBy(index -> ShardRecords.clearTransfers(editor.getShard(index)).toBuilder()
                        .clearEpoch()
                        .build()))
                .values()
                .stream()
                .filter(indexes -> indexes.stream()
                                .mapToLong(index -> editor.getShard(index).getEpoch())
                                .distinct()
                                .count()
                        > 1)
                .forEach(indexes -> indexes.forEach(editor::renewEpoch));
    }

    /**
     * Release 0.4.0 could store abandoned members that wait for each other's rebuild. Another node of the site ends that by
     * joining the shards that {@code abandoned} has left vacant.
     */
    private void reassignJoinsIfInCycle(Member abandoned, List<Member> owners) {
        Set<Integer> abandonedIds = Set.of(abandoned.getMemberId());
        Optional<Member> substitute = findSubstitute(owners);
        if (substitute.isPresent() && !canRebuildInTurn(shardMap, abandonedIds)) {
            IntStream.range(0, shardMap.getShardsCount())
                    .filter(index -> countVacantJoins(editor.getShard(index), abandonedIds) > 0)
                    .forEach(index -> editor.startJoin(
                            index, abandoned.getSite(), substitute.get().getMemberId()));
        }
    }

    /**
     * Returns the member that takes a shard in an abandoned owner's range from {@code memberId}, or {@code NO_MEMBER}. The shard
     * stays with an owner that is abandoned itself, or that answers and has disk space.
     */
    private int chooseSubstituteId(int memberId, List<Member> owners) {
        boolean keepsShard = owners.stream()
                .anyMatch(owner ->
                        owner.getMemberId() == memberId && (owner.getIsAbandoned() || !moves.isDownOrFull(memberId)));
        return keepsShard
                ? ShardRecords.NO_MEMBER
                : findSubstitute(owners).map(Member::getMemberId).orElse(ShardRecords.NO_MEMBER);
    }

    private Optional<Member> findSubstitute(List<Member> owners) {
        return owners.stream()
                .filter(owner -> !owner.getIsAbandoned() && observations.canJoin(owner.getMemberId()))
                .findFirst();
    }

    /**
     * A removed member deletes its data, and then passes on no map. So it is removed only by a later map than the one that
     * releases its last shard, which a majority has saved by then.
     */
    private void removeDrainedMembers() {
        for (Member member : editor.listMembers()) {
            if (member.getState() == MemberState.LEAVING
                    && member.getMemberId() != shardMap.getRecoveryMemberId()
                    && observations.isObserved(member.getMemberId())
                    && !observations.hasUncheckedShards(member.getMemberId())
                    && !(ClusterVersions.getVersion(shardMap) >= ClusterVersions.RELEASE_0_7
                            && observations.isPreparingRemoval(member.getMemberId()))
                    && IntStream.range(0, shardMap.getShardsCount())
                            .noneMatch(index -> ShardRecords.isKeptBy(
                                            editor.getShard(index), member.getSite(), member.getMemberId())
                                    || ShardRecords.isKeptBy(
                                            shardMap.getShards(index), member.getSite(), member.getMemberId()))) {
                editor.removeMember(member.getMemberId());
                if (!observations.isLive(member.getMemberId())) {
                    editor.recordRemovedAddress(member.getAddress());
                } else if (member.getKeepsRecoveredData()
                        || member.getIsAbandoned()
                        || observations.keepsDataAfterRemoval(member.getMemberId())) {
                    editor.recordUnerasedAddress(member.getAddress());
                }
            }
        }
    }

    private List<Member> listMembers(int site) {
        return editor.listMembers().stream()
                .filter(member -> member.getSite() == site)
                .toList();
    }
}
