package io.kopra.testkit.simulation.fault;

import io.kopra.api.proto.LostMembers;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.MemberState;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.NodeState;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.membership.ShardMaps;
import io.kopra.core.model.MapConflicts;
import io.kopra.core.model.ShardRecords;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.cluster.SimulatedCluster;
import io.kopra.testkit.simulation.cluster.Violation;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** Runs the {@code kopra node} commands {@code select-map}, {@code recover} and {@code force-start} when they are needed, under their preconditions. */
public final class Operator {
    private static final int POLL_INTERVAL_LEASES = 2;
    /** A node may leave a conflicting branch by itself within this many polls. */
    private static final int CONFLICT_POLL_COUNT = 5;

    private final SimulatedCluster cluster;
    private final Set<Machine> forcedOldMachines = new HashSet<>();
    private int conflictCount;

    public Operator(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    /** Polls until the run ends. */
    public void pollCluster() {
        cluster.getScheduler()
                .scheduleAfter(POLL_INTERVAL_LEASES * cluster.getSettings().getLeaseNanos(), this::pollCluster);
        if (cluster.getMachines().stream()
                .allMatch(machine -> machine.getStatus() != null
                        && !machine.getHardware().pause.isSuspended())) {
            cluster.getMachines().forEach(this::forceStartIfRowsAreLost);
            cluster.getMachines().stream()
                    .filter(machine -> Objects.requireNonNull(machine.getStatus())
                            .getWaitingReason()
                            .contains("contradict each other"))
                    .findFirst()
                    .ifPresent(this::forceStart);
            cluster.getMachines().stream()
                    .map(Machine::getShardMap)
                    .filter(Objects::nonNull)
                    .max(Comparator.comparingLong(this::countCompatibleNodes).thenComparingLong(ShardMap::getVersion))
                    .ifPresent(this::repairCluster);
        }
    }

    private void forceStartIfRowsAreLost(Machine machine) {
        if (Objects.requireNonNull(machine.getStatus()).getWaitingReason().contains("no peer has the current rows")) {
            Violation.requireTrue(
                    cluster.hasLostDisksInShardsOf(machine),
                    "false data loss",
                    "%s reports lost rows, although none of its shards has an old disk or has lost a majority of its disks",
                    machine);
            cluster.getObserver().onLostRowsReported(machine);
            forceStart(machine);
        }
    }

    private void forceStart(Machine machine) {
        cluster.getObserver().onNotice("The operator forces the start of " + machine);
        forcedOldMachines.add(machine);
        cluster.getMachines().forEach(other -> other.getData().allowEviction());
        machine.changeMembership(
                MembershipChange.newBuilder().setForceStart(true).build(), _ -> {});
    }

    private long countCompatibleNodes(ShardMap shardMap) {
        return cluster.getMachines().stream()
                .map(Machine::getShardMap)
                .filter(ownMap -> ownMap != null && !MapConflicts.haveConflict(ownMap, shardMap))
                .count();
    }

    private void repairCluster(ShardMap shardMap) {
        if (cluster.getMachines().stream().noneMatch(Operator::reportsConflict)) {
            conflictCount = 0;
            if (!tryForceOldDisks(shardMap)) {
                recoverShards(shardMap);
            }
        } else if (++conflictCount > CONFLICT_POLL_COUNT) {
            selectMap(shardMap);
        }
    }

    /** Forces the nodes that keep an old disk because one of their shards has no majority without such disks. */
    private boolean tryForceOldDisks(ShardMap shardMap) {
        forcedOldMachines.removeIf(
                machine -> Objects.requireNonNull(machine.getStatus()).getState() != NodeState.STARTING);
        List<Member> oldMembers = shardMap.getMembersList().stream()
                .filter(member ->
                        hasData(member) && getStatus(member).getWaitingReason().contains("keeps its old data"))
                .toList();
        Set<Integer> unusableIds = shardMap.getMembersList().stream()
                .filter(member -> oldMembers.contains(member)
                        || !hasData(member)
                        || forcedOldMachines.contains(cluster.getMachine(member)))
                .map(Member::getMemberId)
                .collect(Collectors.toSet());
        List<Integer> shards = ShardRecords.listShardsLosingMajority(shardMap, unusableIds);
        List<Machine> forced = oldMembers.stream()
                .filter(member -> shards.stream()
                        .anyMatch(shard -> ShardRecords.getSourceId(shardMap.getShards(shard), member.getSite())
                                == member.getMemberId()))
                .map(cluster::getMachine)
                .toList();
        for (Machine machine : forced) {
            cluster.getObserver().onNotice("The operator forces the start of the old disk of " + machine);
            cluster.getMachines().forEach(other -> other.getData().allowEviction());
            machine.changeMembership(
                    MembershipChange.newBuilder().setForceStart(true).build(), _ -> {});
        }
        forcedOldMachines.addAll(forced);
        return !forced.isEmpty();
    }

    private void selectMap(ShardMap shardMap) {
        Violation.requireTrue(
                cluster.getMembership().hasPermittedMapLoss(),
                "one map",
                "A node reports a conflict although no map was lost");
        for (Machine machine : cluster.getMachines()) {
            ShardMap ownMap = machine.getShardMap();
            if (ownMap != null && MapConflicts.haveConflict(ownMap, shardMap)) {
                cluster.getObserver()
                        .onNotice("The operator selects map %d at %s".formatted(shardMap.getVersion(), machine));
                machine.getData().allowLossReport();
            }
            machine.changeMembership(
                    MembershipChange.newBuilder().setSelectMap(shardMap).build(), _ -> {});
        }
    }

    private void recoverShards(ShardMap shardMap) {
        List<Member> survivors =
                shardMap.getMembersList().stream().filter(this::hasData).toList();
        List<Member> lostMembers = shardMap.getMembersList().stream()
                .filter(member -> !survivors.contains(member) && member.getState() != MemberState.INVITED)
                .toList();
        List<Integer> lostIds = lostMembers.stream().map(Member::getMemberId).toList();
        LostMembers.Builder lost = LostMembers.newBuilder().addAllMemberIds(lostIds);
        // The command permits a loss, so a node's report alone must not cause it.
        survivors.forEach(member -> getStatus(member).getLostRowsGroupIdsList().stream()
                .filter(cluster::hasPermittedLoss)
                .forEach(groupId -> lost.putLostRowsMemberIds(groupId, member.getMemberId())));
        MembershipChange change =
                MembershipChange.newBuilder().setDeclareLost(lost).build();
        if (survivors.isEmpty()
                || (ShardRecords.listShardsLosingMajority(shardMap, Set.copyOf(lostIds))
                                .isEmpty()
                        && ShardMaps.selectRejoiningMembers(shardMap, lost.build())
                                .isEmpty()
                        && !ShardMaps.requiresForcedReconfiguration(shardMap, change))) {
            return;
        }
        Member executor = survivors.stream()
                .filter(member -> member.getMemberId() == shardMap.getRecoveryMemberId())
                .findFirst()
                .or(() -> survivors.stream()
                        .filter(member -> getStatus(member).getShardMapVersion() >= shardMap.getVersion())
                        .findFirst())
                .orElse(survivors.getFirst());
        cluster.getObserver()
                .onNotice("The operator asks %s to recover from the loss of members %s and the rows of %s"
                        .formatted(
                                executor.getNodeName(),
                                lostIds,
                                lost.getLostRowsMemberIdsMap().keySet()));
        lostMembers.forEach(member -> cluster.getMachine(member).getData().allowEviction());
        MembershipChange notification = MembershipChange.newBuilder()
                .setDeclareLost(lost.setIsNotification(true))
                .build();
        for (Member member : survivors) {
            if (member.equals(executor) && getStatus(member).getShardMapVersion() >= shardMap.getVersion()) {
                cluster.getMachine(member)
                        .changeMembership(
                                change,
                                error -> cluster.getObserver()
                                        .onNotice("%s answers the operator: %s"
                                                .formatted(
                                                        member.getNodeName(),
                                                        error == null ? "committed" : error.getMessage())));
            } else if (getStatus(member).getState() == NodeState.STARTING) {
                cluster.getMachine(member).changeMembership(notification, _ -> {});
            }
        }
    }

    private static boolean reportsConflict(Machine machine) {
        return Objects.requireNonNull(machine.getStatus()).getConflictingMapAddressesCount() > 0;
    }

    private boolean hasData(Member member) {
        return getStatus(member).getMemberId() == member.getMemberId();
    }

    private NodeStatus getStatus(Member member) {
        return Objects.requireNonNull(cluster.getMachine(member).getStatus());
    }
}
