package io.kopra.core.membership;

import com.google.errorprone.annotations.FormatMethod;
import io.kopra.api.KopraException;
import io.kopra.api.ProcedureVersions;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.MemberState;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.Replacement;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.model.MemberLifecycle;
import io.kopra.core.model.MemberNames;
import io.kopra.core.model.ReplicaLimits;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.model.TargetShards;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Records an operator's intent in the shard map, or refuses it. The controller then moves the shards. */
final class OperatorChanges {
    /** A map that no majority has committed must outrank every map that the lost majority may have committed unseen. */
    static final long FORCED_VERSION_STEP = 1 << 20;

    private final ShardMap shardMap;
    private final Set<Integer> downIds;
    private final MapEditor editor;
    private boolean hasStartedRecovery;

    private OperatorChanges(ShardMap shardMap, MembershipChange change, long version) {
        this.shardMap = shardMap;
        downIds = Set.copyOf(change.getDownMemberIdsList());
        editor = new MapEditor(shardMap, version);
    }

    /**
     * Returns the map after {@code change}, which is {@code shardMap} itself if that already reflects it.
     *
     * @param executorId the member that makes the change
     * @param token a random value for the generation and the reset token of each shard that loses commits
     * @throws KopraException with {@code INVALID_REQUEST} and the reason, if the change is refused
     */
    static ShardMap applyChange(ShardMap shardMap, MembershipChange change, int executorId, long token) {
        boolean isForced = shardMap.getRecoveryMemberId() != executorId
                && ShardMaps.requiresForcedReconfiguration(shardMap, change);
        OperatorChanges changes =
                new OperatorChanges(shardMap, change, shardMap.getVersion() + (isForced ? FORCED_VERSION_STEP : 1));
        switch (change.getKindCase()) {
            case ADD -> changes.addNode(change.getAdd());
            case DRAIN -> changes.retireNode(change.getDrain(), MemberState.DRAINING);
            case DECOMMISSION -> changes.retireNode(change.getDecommission(), MemberState.LEAVING);
            case REPLACE -> changes.replaceNode(change.getReplace());
            case SET_ADDRESS -> changes.setAddress(change.getSetAddress());
            case DECLARE_LOST -> {
                changes.declareLost(Set.copyOf(change.getDeclareLost().getMemberIdsList()), executorId, token);
                ShardMaps.selectRejoiningMembers(shardMap, change.getDeclareLost())
                        .forEach((index, member) -> changes.recoverLostRows(index, member, token));
            }
            case DECLARE_ROLLBACK ->
                IntStream.range(0, shardMap.getShardsCount())
                        .forEach(index -> changes.editor.startGeneration(index, token, true));
            case FORCE_START, SELECT_MAP -> {}
            case FINALIZE_UPGRADE -> {
                return UpgradeChanges.finalizeUpgrade(shardMap, change.getFinalizeUpgrade());
            }
            case BACKUP -> {
                return BackupChanges.applyChange(shardMap, change.getBackup());
            }
            case LIMIT_REPLICAS -> {
                return ReplicaLimits.applyLimit(shardMap, change.getLimitReplicas());
            }
            case SET_PROCEDURES -> {
                return ProcedureVersions.applyState(shardMap, change.getSetProcedures());
            }
            case REVOKE_KEY -> {
                return KeyRevocations.revokeKey(shardMap, change.getRevokeKey());
            }
            case UNREVOKE_KEY -> {
                return KeyRevocations.unrevokeKey(shardMap, change.getUnrevokeKey());
            }
            case KIND_NOT_SET -> throw createRefusal("The membership change has no kind");
        }
        if (isForced) {
            changes.editor.setRecoveryMemberId(executorId);
        }
        ShardMap edited = changes.editor.buildMap();
        return changes.hasStartedRecovery ? BackupChanges.interruptRuns(edited) : edited;
    }

    private void addNode(Member node) {
        if (node.getSite() < 0 || node.getSite() >= shardMap.getSitesCount()) {
            throw createRefusal(
                    "Site index %d is not below the site count, %d", node.getSite(), shardMap.getSitesCount());
        }
        if (shardMap.getSitesCount() == 1) {
            throw createRefusal(
                    "A cluster with one site cannot move shards, because a moving shard would have no voter");
        }
        Member existing = findSameNode(node);
        if (existing == null) {
            editor.addMember(createInvitation(node));
        } else if (existing.getState() == MemberState.DRAINING || existing.getState() == MemberState.LEAVING) {
            editor.setLifecycle(existing.toBuilder(), new MemberLifecycle.Active());
        }
    }

    private void retireNode(String nodeName, MemberState state) {
        List<Member> members = MemberNames.findMembers(shardMap, nodeName);
        if (members.isEmpty()) {
            throw createRefusal("The cluster has no node named %s", nodeName);
        }
        members.forEach(member -> retireMember(member, members, state));
    }

    private void retireMember(Member member, List<Member> retiringMembers, MemberState state) {
        if (member.getState() == state || member.getState() == MemberState.LEAVING) {
            return;
        }
        Member successor = ShardRecords.findMember(
                shardMap,
                other -> other.getSite() == member.getSite()
                        && !retiringMembers.contains(other)
                        && MapPlanner.isOwner(other));
        if (successor == null && MapPlanner.isOwner(member)) {
            throw createRefusal(
                    "Site %s has no other active node to take the shards of %s; add a node first, or replace this one",
                    shardMap.getSites(member.getSite()).getName(), member.getNodeName());
        }
        requireMajorityWithout(member);
        editor.setLifecycle(
                member.toBuilder(),
                state == MemberState.LEAVING ? new MemberLifecycle.Leaving(false) : new MemberLifecycle.Draining());
    }

    private void replaceNode(Replacement replacement) {
        Member member = getMember(replacement.getNodeName());
        Member node = Member.newBuilder()
                .setNodeName(replacement.getNewNodeName())
                .setSite(member.getSite())
                .setAddress(replacement.getNewAddress())
                .build();
        if (findSameNode(node) != null) {
            if (member.getState() == MemberState.LEAVING) {
                return;
            }
            throw createRefusal(
                    "Node %s is already a member. A node that starts with an empty data directory rejoins by itself",
                    node.getNodeName());
        }
        requireNoOtherReceiver(member);
        requireMajorityWithout(member);
        editor.addMember(TargetShards.setShards(createInvitation(node), TargetShards.getShards(member)));
        editor.setLifecycle(
                TargetShards.setShards(member.toBuilder(), new BitSet()),
                new MemberLifecycle.Leaving(member.getKeepsRecoveredData()));
    }

    /** A replacement gets only the target shards of {@code member}, which a retiring member has already passed on. */
    private void requireNoOtherReceiver(Member member) {
        if (MapPlanner.isOwner(member)) {
            return;
        }
        Member receiver = ShardRecords.findMember(
                shardMap,
                other -> other.getSite() == member.getSite()
                        && other.getMemberId() != member.getMemberId()
                        && TargetShards.getShards(other).stream()
                                .anyMatch(index -> ShardRecords.getSourceId(shardMap.getShards(index), member.getSite())
                                        == member.getMemberId()));
        if (receiver != null) {
            throw createRefusal(
                    "The shards of %s are already moving to %s. If that node has failed, replace it instead",
                    member.getNodeName(), receiver.getNodeName());
        }
    }

    private void setAddress(Member node) {
        if (shardMap.getSitesCount() == 1) {
            throw createRefusal(
                    "A node of a cluster with one site cannot change its address, because no peer could stop a process at the old one");
        }
        Member member = getMember(node.getNodeName());
        Member holder =
                ShardRecords.findMember(shardMap, other -> other.getAddress().equals(node.getAddress()));
        if (node.getAddress().isEmpty() || (holder != null && !holder.equals(member))) {
            throw createRefusal("The address '%s' is empty, or belongs to another node", node.getAddress());
        }
        editor.setAddress(member, node.getAddress());
    }

    private void declareLost(Set<Integer> lostIds, int executorId, long token) {
        if (lostIds.contains(executorId)) {
            throw createRefusal("Member %d is running, so it is not lost", executorId);
        }
        ShardRecords.listShardsLosingMajority(shardMap, lostIds).forEach(index -> {
            editor.startRecovery(index);
            editor.startGeneration(index, token, true);
            hasStartedRecovery = true;
        });
        vacateMembers(editor, lostIds);
    }

    /** Only a joining member decides that rows are lost, so one voter gives up its vote and keeps its data. */
    private void recoverLostRows(int index, Member voter, long token) {
        editor.startJoin(index, voter.getSite(), voter.getMemberId());
        editor.startRecovery(index);
        editor.startGeneration(index, token, true);
        hasStartedRecovery = true;
    }

    /** Gives up the data of {@code lostIds}. Their nodes can rejoin only as empty ones. */
    static void vacateMembers(MapEditor editor, Set<Integer> lostIds) {
        for (Member member : editor.listMembers()) {
            if (lostIds.contains(member.getMemberId())) {
                boolean isOwner = MapPlanner.isOwner(member);
                editor.replaceLostMember(
                        member,
                        member.toBuilder()
                                .clearAdmissionToken()
                                .setState(isOwner ? MemberState.INVITED : member.getState()));
            }
        }
    }

    /** While a shard moves, its other voters must form a majority. The move waits for one in another site to finish. */
    private void requireMajorityWithout(Member member) {
        for (int index = 0; index < shardMap.getShardsCount(); index++) {
            Shard shard = shardMap.getShards(index);
            int remainingCount =
                    ShardRecords.countSources(shard, id -> id != member.getMemberId() && !downIds.contains(id));
            if (ShardRecords.getVoterId(shard, member.getSite()) == member.getMemberId()
                    && remainingCount < ShardRecords.getMajority(shard)) {
                throw createRefusal(
                        "Without %s, shard %d would have %d running voters of %d, and it needs %d",
                        member.getNodeName(),
                        index,
                        remainingCount,
                        shard.getMemberIdsCount(),
                        ShardRecords.getMajority(shard));
            }
        }
    }

    /** Returns the member with the name, site and address of {@code node}, or null if its name and address are free. */
    private @Nullable Member findSameNode(Member node) {
        if (node.getNodeName().isEmpty() || node.getAddress().isEmpty()) {
            throw createRefusal("A new node needs a name and an address");
        }
        Member existing = ShardRecords.findMember(
                shardMap,
                member -> member.getNodeName().equals(node.getNodeName())
                        || member.getAddress().equals(node.getAddress()));
        if (existing != null
                && !createInvitation(existing)
                        .build()
                        .equals(createInvitation(node).build())) {
            throw createRefusal(
                    "The name or address is taken by node %s at %s in site %s",
                    existing.getNodeName(),
                    existing.getAddress(),
                    shardMap.getSites(existing.getSite()).getName());
        }
        return existing;
    }

    private static Member.Builder createInvitation(Member node) {
        return Member.newBuilder()
                .setNodeName(node.getNodeName())
                .setSite(node.getSite())
                .setAddress(node.getAddress())
                .setState(MemberState.INVITED);
    }

    private Member getMember(String nodeName) {
        Member member = ShardRecords.findMemberByName(shardMap, nodeName);
        if (member == null) {
            throw createRefusal("The cluster has no node named %s", nodeName);
        }
        return member;
    }

    @FormatMethod
    private static KopraException createRefusal(String format, Object... arguments) {
        return new KopraException(ErrorCode.INVALID_REQUEST, String.format(format, arguments));
    }
}
