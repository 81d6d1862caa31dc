package io.kopra.core.membership;

import io.kopra.api.proto.Member;
import io.kopra.core.model.MemberNames;
import io.kopra.core.model.TargetShards;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntUnaryOperator;

/**
 * Changes the assignment of one site after its members have changed (journal/assignment.md). It moves parts of blocks, only
 * from former owners and from owners above the mean to owners below it, and keeps the spread of {@link BlockLayout}.
 */
final class BlockBalancer {
    /** An owner whose shard count is within this fraction of the mean starts no move. */
    private static final double SIZE_TOLERANCE = 0.14;

    /** A transfer takes about this fraction of the mean. A small site has few possible peers, and can afford finer ones. */
    private static final double TRANSFER_FRACTION = 1.0 / 8;

    private static final double SMALL_SITE_TRANSFER_FRACTION = 1.0 / 24;
    private static final int MAX_SMALL_SITE_OWNERS = 8;

    // The weights of a transfer's costs.
    private static final double OVERLAP_WEIGHT = 1000;
    private static final double IMBALANCE_WEIGHT = 16;
    private static final double NEW_PEER_WEIGHT = 0.1;
    private static final double NEW_VOTER_SET_WEIGHT = 0.2;
    private static final double COPY_WEIGHT = 10_000;

    /** The shards with equal keys form a block. {@code voterId} is the member of this site that has them now. */
    private record BlockKey(List<Owner> peers, int voterId) {}

    /** The members that run on one machine. */
    private static final class Node {
        /** By node of another site, the number of shards that both are to store. */
        final Map<Node, Integer> overlaps = new HashMap<>();

        int memberCount;
        int shardCount;
    }

    private static final class Owner {
        final Member member;
        final Node node;
        final Map<BlockKey, BitSet> blocks = new LinkedHashMap<>();
        final Map<Owner, Integer> overlaps = new HashMap<>();
        int shardCount;

        Owner(Member member, Node node) {
            this.member = member;
            this.node = node;
        }

        void flipShard(BlockKey key, int shard) {
            BitSet block = blocks.computeIfAbsent(key, _ -> new BitSet());
            block.flip(shard);
            int change = block.get(shard) ? 1 : -1;
            shardCount += change;
            for (Owner peer : key.peers()) {
                overlaps.merge(peer, change, Integer::sum);
                node.overlaps.merge(peer.node, change, Integer::sum);
            }
            if (block.isEmpty()) {
                blocks.remove(key);
            }
        }
    }

    private record Transfer(Owner donor, Owner receiver, BlockKey key, int shardCount) {}

    private final List<Owner> owners = new ArrayList<>();
    private final Owner unassigned = new Owner(Member.getDefaultInstance(), new Node());
    private final double meanSize;
    private final int minSize;
    private final int maxSize;
    private final double transferSize;

    private BlockBalancer(int ownerCount, int shardCount) {
        meanSize = (double) shardCount / ownerCount;
        minSize = (int) Math.min(Math.floor(meanSize), Math.ceil(meanSize * (1 - SIZE_TOLERANCE)));
        maxSize = (int) Math.max(Math.ceil(meanSize), Math.floor(meanSize * (1 + SIZE_TOLERANCE)));
        transferSize =
                meanSize * (ownerCount <= MAX_SMALL_SITE_OWNERS ? SMALL_SITE_TRANSFER_FRACTION : TRANSFER_FRACTION);
    }

    /**
     * Returns {@code siteOwners} with targets that cover all shards. Nothing changes if they are already complete and even.
     *
     * @param otherMembers the members of the other sites
     * @param getVoterId returns the member of this site that has a shard now
     */
    static List<Member> balanceSite(
            List<Member> siteOwners, List<Member> otherMembers, int shardCount, IntUnaryOperator getVoterId) {
        BlockBalancer balancer = new BlockBalancer(siteOwners.size(), shardCount);
        var sizes = siteOwners.stream().mapToInt(Member::getShardCount).summaryStatistics();
        if (siteOwners.isEmpty()
                || (sizes.getSum() == shardCount
                        && sizes.getMin() >= balancer.minSize
                        && sizes.getMax() <= balancer.maxSize)) {
            return siteOwners;
        }
        balancer.addOwners(siteOwners, createKeys(otherMembers, shardCount, getVoterId));
        balancer.balanceOwners();
        return balancer.owners.stream()
                .map(owner -> {
                    BitSet shards = new BitSet();
                    owner.blocks.values().forEach(shards::or);
                    return TargetShards.setShards(owner.member.toBuilder(), shards)
                            .build();
                })
                .toList();
    }

    private static List<Owner> createOwners(List<Member> members) {
        Map<String, Node> nodesByName = new HashMap<>();
        List<Owner> created = new ArrayList<>();
        for (Member member : members) {
            Node node = nodesByName.computeIfAbsent(MemberNames.getNodeName(member.getNodeName()), _ -> new Node());
            node.memberCount++;
            node.shardCount += member.getShardCount();
            created.add(new Owner(member, node));
        }
        return created;
    }

    private static List<BlockKey> createKeys(List<Member> otherMembers, int shardCount, IntUnaryOperator getVoterId) {
        List<BlockKey> keys = new ArrayList<>();
        for (int shard = 0; shard < shardCount; shard++) {
            keys.add(new BlockKey(new ArrayList<>(), getVoterId.applyAsInt(shard)));
        }
        for (Owner peer : createOwners(otherMembers)) {
            TargetShards.getShards(peer.member).stream()
                    .forEach(shard -> keys.get(shard).peers().add(peer));
        }
        return keys;
    }

    private void addOwners(List<Member> members, List<BlockKey> keys) {
        owners.addAll(createOwners(members));
        BitSet remaining = new BitSet();
        remaining.set(0, keys.size());
        for (Owner owner : owners) {
            BitSet shards = TargetShards.getShards(owner.member);
            shards.stream().forEach(shard -> owner.flipShard(keys.get(shard), shard));
            remaining.andNot(shards);
        }
        remaining.stream().forEach(shard -> unassigned.flipShard(keys.get(shard), shard));
    }

    private void balanceOwners() {
        while (unassigned.shardCount > 0) {
            applyCheapestTransfer(List.of(unassigned), owners);
        }
        for (Owner owner : owners) {
            double goalSize = owner.shardCount == 0 ? Math.floor(meanSize - transferSize / 2) : 0;
            while (owner.shardCount < Math.max(minSize, goalSize)) {
                applyCheapestTransfer(owners, List.of(owner));
            }
        }
        for (Owner owner : owners) {
            while (owner.shardCount > maxSize) {
                applyCheapestTransfer(List.of(owner), owners);
            }
        }
    }

    private void applyCheapestTransfer(List<Owner> donors, List<Owner> receivers) {
        Transfer transfer = donors.stream()
                .filter(donor -> donor.equals(unassigned) || donor.shardCount > meanSize)
                .flatMap(donor -> donor.blocks.entrySet().stream()
                        // Every unassigned block moves, so only its receiver needs a choice.
                        .limit(donor.equals(unassigned) ? 1 : Long.MAX_VALUE)
                        .flatMap(block -> receivers.stream()
                                .filter(receiver ->
                                        receiver.shardCount < (donor.equals(unassigned) ? maxSize : meanSize))
                                .map(receiver -> createTransfer(
                                        donor,
                                        receiver,
                                        block.getKey(),
                                        block.getValue().cardinality()))))
                .min(Comparator.comparingDouble(this::computeCost))
                .orElseThrow();
        for (int shard :
                getBlock(transfer).stream().limit(transfer.shardCount()).toArray()) {
            transfer.donor().flipShard(transfer.key(), shard);
            transfer.receiver().flipShard(transfer.key(), shard);
        }
    }

    /** Divides the block into equal parts, which leaves no small remainder. */
    private Transfer createTransfer(Owner donor, Owner receiver, BlockKey key, int blockSize) {
        int maxCount = Math.min(
                maxSize - receiver.shardCount, donor.equals(unassigned) ? blockSize : donor.shardCount - minSize);
        int partCount = Math.max(Math.ceilDiv(blockSize, maxCount), (int) Math.round(blockSize / transferSize));
        return new Transfer(donor, receiver, key, Math.ceilDiv(blockSize, partCount));
    }

    private double computeCost(Transfer transfer) {
        Owner donor = transfer.donor();
        Owner receiver = transfer.receiver();
        BlockKey key = transfer.key();
        double cost = IMBALANCE_WEIGHT * (receiver.shardCount - donor.shardCount) / meanSize
                + (key.voterId() == receiver.member.getMemberId() ? 0 : COPY_WEIGHT)
                + (receiver.blocks.containsKey(key) ? 0 : NEW_VOTER_SET_WEIGHT)
                + (getBlock(transfer).cardinality() == transfer.shardCount() ? 0 : NEW_VOTER_SET_WEIGHT);
        for (Owner peer : key.peers()) {
            cost += receiver.overlaps.getOrDefault(peer, 0) == 0 ? NEW_PEER_WEIGHT : 0;
            cost += computeOverlapCost(receiver.node, peer.node, transfer.shardCount());
            cost -= donor.equals(unassigned) ? 0 : computeOverlapCost(donor.node, peer.node, 0);
        }
        return cost;
    }

    /** Grows with the square of the excess, because the largest overlap determines the load after a failure. */
    private double computeOverlapCost(Node node, Node peer, int addedCount) {
        double smallerSize = Math.min(node.memberCount * meanSize, peer.shardCount);
        double excess = (node.overlaps.getOrDefault(peer, 0) + addedCount) / smallerSize - 1.0 / BlockLayout.PEER_COUNT;
        return excess > 0 ? OVERLAP_WEIGHT * excess * excess : 0;
    }

    private static BitSet getBlock(Transfer transfer) {
        return Objects.requireNonNull(transfer.donor().blocks.get(transfer.key()));
    }
}
