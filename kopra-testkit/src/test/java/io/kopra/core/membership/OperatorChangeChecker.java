package io.kopra.core.membership;

import com.google.common.collect.Sets;
import io.kopra.api.KopraException;
import io.kopra.api.proto.BackupChange;
import io.kopra.api.proto.LostMembers;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.MemberState;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.ProcedureState;
import io.kopra.api.proto.Replacement;
import io.kopra.api.proto.ReplicaLimit;
import io.kopra.api.proto.RevokedKey;
import io.kopra.api.proto.ShardMap;
import io.kopra.api.proto.UpgradeFinalization;
import io.kopra.core.model.InvariantViolationError;
import io.kopra.core.model.MapTransitions;
import io.kopra.core.model.ProvisionalMaps;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.MemberReport;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Applies every kind of operator's change, for every member, to a shard map. It needs this package's private classes. */
public final class OperatorChangeChecker {
    private static final int PLAN_COUNT = 2;
    private static final int MAX_LOST_COUNT = 3;

    private final Set<MembershipChange.KindCase> appliedKinds = EnumSet.noneOf(MembershipChange.KindCase.class);

    /** Returns the kinds of the changes that have produced a map. */
    public Set<MembershipChange.KindCase> getAppliedKinds() {
        return appliedKinds;
    }

    /** Throws unless each change is refused with its reason, or yields a valid map from which the controller can plan. */
    public void checkChanges(ShardMap shardMap) {
        for (MembershipChange.Builder change : listChanges(shardMap)) {
            try {
                checkChange(shardMap, change.build());
            } catch (RuntimeException | InvariantViolationError failure) {
                throw new AssertionError("change=%s, shardMap=%s".formatted(change, shardMap), failure);
            }
        }
    }

    private void checkChange(ShardMap shardMap, MembershipChange change) {
        Member executor = ShardRecords.findMember(
                shardMap, member -> !change.getDeclareLost().getMemberIdsList().contains(member.getMemberId()));
        ShardMap next;
        try {
            next = OperatorChanges.applyChange(shardMap, change, executor == null ? 1 : executor.getMemberId(), 7);
        } catch (KopraException _) {
            return;
        }
        if (next.getVersion() == shardMap.getVersion()) {
            return;
        }
        appliedKinds.add(change.getKindCase());
        next = ProvisionalMaps.markConfirmed(next);
        MapTransitions.checkTransition(shardMap, next);
        checkPlans(next, Observations.NONE);
        checkPlans(next, createObservations(shardMap, next, false));
        if (next.getMembersList().stream().anyMatch(member -> member.getState() == MemberState.LEAVING)) {
            checkPlans(next, createObservations(shardMap, next, true));
        }
    }

    /** Returns a report of each member of {@code next} that {@code previous} has too. {@code isErased} applies to the leaving ones. */
    private static Observations createObservations(ShardMap previous, ShardMap next, boolean isErased) {
        Map<Integer, MemberReport> reports = next.getMembersList().stream()
                .filter(member -> member.getMemberId() <= previous.getLastMemberId())
                .collect(Collectors.toMap(
                        Member::getMemberId,
                        member -> MemberReport.newBuilder()
                                .setIsReadyForRemoval(isErased && member.getState() == MemberState.LEAVING)
                                .build()));
        return new Observations(reports, Set.of(), Set.of(), Map.of(), Map.of(), Map.of());
    }

    private static void checkPlans(ShardMap firstMap, Observations observations) {
        ShardMap shardMap = firstMap;
        for (int index = 0; index < PLAN_COUNT; index++) {
            ShardMap planned = MapPlanner.planMap(shardMap, observations);
            if (planned.getVersion() > shardMap.getVersion()) {
                MapTransitions.checkTransition(shardMap, planned);
            }
            shardMap = planned;
        }
    }

    private static List<MembershipChange.Builder> listChanges(ShardMap shardMap) {
        List<MembershipChange.Builder> changes = new ArrayList<>();
        shardMap.getMembersList().forEach(member -> changes.addAll(listMemberChanges(member)));
        Set<Integer> memberIds =
                shardMap.getMembersList().stream().map(Member::getMemberId).collect(Collectors.toSet());
        for (int count = 1; count <= Math.min(MAX_LOST_COUNT, memberIds.size()); count++) {
            Sets.combinations(memberIds, count)
                    .forEach(lostIds -> changes.add(MembershipChange.newBuilder()
                            .setDeclareLost(LostMembers.newBuilder().addAllMemberIds(lostIds))));
        }
        for (BackupChange.Kind kind : EnumSet.complementOf(EnumSet.of(BackupChange.Kind.UNRECOGNIZED))) {
            changes.add(MembershipChange.newBuilder()
                    .setBackup(BackupChange.newBuilder()
                            .setKind(kind)
                            .setRunId(1)
                            .setObservedState(shardMap.getBackup())));
        }
        String keyHash = "0".repeat(64);
        changes.addAll(List.of(
                MembershipChange.newBuilder(),
                MembershipChange.newBuilder().setDeclareRollback(true),
                MembershipChange.newBuilder()
                        .setRevokeKey(RevokedKey.newBuilder().setKeyHash(keyHash)),
                MembershipChange.newBuilder().setUnrevokeKey(keyHash),
                MembershipChange.newBuilder()
                        .setSetProcedures(ProcedureState.newBuilder(shardMap.getProcedures())
                                .setRevision(shardMap.getProcedures().getRevision() + 1)),
                MembershipChange.newBuilder()
                        .setFinalizeUpgrade(UpgradeFinalization.newBuilder()
                                .setClusterVersion(shardMap.getClusterVersion() + 1)
                                .putAllHighestVersions(memberIds.stream()
                                        .collect(Collectors.toMap(id -> id, _ -> Integer.MAX_VALUE))))));
        return changes;
    }

    private static List<MembershipChange.Builder> listMemberChanges(Member member) {
        Member newNode = Member.newBuilder()
                .setNodeName("new")
                .setAddress("new:1")
                .setSite(member.getSite())
                .build();
        return List.of(
                MembershipChange.newBuilder().setAdd(member),
                MembershipChange.newBuilder().setAdd(newNode),
                MembershipChange.newBuilder().setDrain(member.getNodeName()),
                MembershipChange.newBuilder().setDecommission(member.getNodeName()),
                MembershipChange.newBuilder()
                        .setReplace(Replacement.newBuilder()
                                .setNodeName(member.getNodeName())
                                .setNewNodeName(newNode.getNodeName())
                                .setNewAddress(newNode.getAddress())),
                MembershipChange.newBuilder().setSetAddress(member.toBuilder().setAddress(newNode.getAddress())),
                MembershipChange.newBuilder()
                        .setLimitReplicas(ReplicaLimit.newBuilder()
                                .setSite(member.getSite())
                                .setShardPercent(50)),
                createLostRowsChange(member, ShardRecords.SYSTEM_GROUP_ID),
                createLostRowsChange(member, "g"));
    }

    private static MembershipChange.Builder createLostRowsChange(Member member, String groupId) {
        return MembershipChange.newBuilder()
                .setDeclareLost(LostMembers.newBuilder().putLostRowsMemberIds(groupId, member.getMemberId()));
    }
}
