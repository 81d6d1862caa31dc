package io.kopra.core.membership;

import io.kopra.api.proto.Member;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.cluster.Topology;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.model.MapConflicts;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.model.SiteSets;
import io.kopra.core.proto.Frame;
import io.kopra.core.runtime.NodeRuntime;
import io.kopra.core.wire.AttachedMaps;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Blocks the shards in which a conflicting, active branch of the map may have a majority of its own, and makes this branch
 * known to that one's members (journal/map-branches.md).
 */
final class BranchFence {
    private static final int NOTICE_INTERVAL_LEASES = 2;

    /** Outlasts the restart of the other side, or several lost notices. */
    private static final int EXPIRY_LEASES = 18;

    private record Fence(BitSet shards, long expiryNanos) {}

    private final NodeRuntime runtime;
    private final Topology topology;
    private final Consumer<String> sendNotice;
    private final Map<String, Fence> fencesByAddress = new HashMap<>();
    private final Set<String> addressesToNotify = new TreeSet<>();
    private long nextNoticeNanos;

    /** {@code sendNotice} starts an exchange of maps with an address. */
    BranchFence(NodeRuntime runtime, Topology topology, Consumer<String> sendNotice) {
        this.runtime = runtime;
        this.topology = topology;
        this.sendNotice = sendNotice;
    }

    void recordFrame(Frame frame) {
        ShardMap own = topology.getShardMap();
        if (!AttachedMaps.isFromOtherBranch(frame, own) || frame.getSenderMemberId() == ShardRecords.NO_MEMBER) {
            if (!fencesByAddress.isEmpty()) {
                fencesByAddress.remove(frame.getSenderAddress());
            }
            return;
        }
        ShardMap received = AttachedMaps.findUnknownMap(frame, own);
        if (received != null && MapConflicts.haveConflict(own, received)) {
            if (frame.getIsMapActive()) {
                long expiryNanos = runtime.getNowNanos()
                        + EXPIRY_LEASES * runtime.intervals().leaseNanos();
                fencesByAddress.put(frame.getSenderAddress(), new Fence(findContestedShards(received), expiryNanos));
                updateGate();
            }
            // Only the system shard's members notify every node, so the number of notices is linear in the node count.
            boolean notifiesAll = listSystemMemberIds(own).contains(topology.getMemberId());
            received.getMembersList().stream()
                    .filter(member ->
                            notifiesAll || listSystemMemberIds(received).contains(member.getMemberId()))
                    .forEach(member -> addressesToNotify.add(member.getAddress()));
        }
    }

    private static List<Integer> listSystemMemberIds(ShardMap shardMap) {
        return ShardRecords.getSystemShard(shardMap).getMemberIdsList();
    }

    /** Returns this node's shards that have a majority in {@code other} without the nodes that are live on this branch. */
    private BitSet findContestedShards(ShardMap other) {
        Map<Integer, String> otherNames =
                other.getMembersList().stream().collect(Collectors.toMap(Member::getMemberId, Member::getNodeName));
        BitSet shards = new BitSet();
        for (int index = 0; index < other.getShardsCount(); index++) {
            VoterSet voters = topology.findVoters(index);
            Shard record = other.getShards(index);
            if (voters != null
                    && IntStream.range(0, voters.getSiteCount())
                                    .filter(site ->
                                            !isLiveVoter(voters, site, otherNames.get(record.getMemberIds(site))))
                                    .count()
                            >= voters.getMajority()) {
                shards.set(index);
            }
        }
        return shards;
    }

    private boolean isLiveVoter(VoterSet voters, int site, @Nullable String nodeName) {
        Member voter = topology.findMember(voters.getMemberId(site));
        return SiteSets.contains(voters.getLiveSites(), site)
                && voter != null
                && voter.getNodeName().equals(nodeName);
    }

    void runTick() {
        long nowNanos = runtime.getNowNanos();
        fencesByAddress.values().removeIf(fence -> fence.expiryNanos() <= nowNanos);
        updateGate();
        if (nowNanos >= nextNoticeNanos) {
            addressesToNotify.addAll(fencesByAddress.keySet());
            addressesToNotify.remove(runtime.settings().address());
            if (!addressesToNotify.isEmpty()) {
                nextNoticeNanos =
                        nowNanos + NOTICE_INTERVAL_LEASES * runtime.intervals().leaseNanos();
            }
            addressesToNotify.forEach(sendNotice);
            addressesToNotify.clear();
        }
    }

    private void updateGate() {
        BitSet shards = new BitSet();
        fencesByAddress.values().forEach(fence -> shards.or(fence.shards()));
        topology.getGenerationGate()
                .setContestedShards(shards, topology.getShardMap().getShardsCount());
    }
}
