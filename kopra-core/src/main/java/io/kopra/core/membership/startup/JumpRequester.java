package io.kopra.core.membership.startup;

import io.kopra.api.proto.Member;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.cluster.Messenger;
import io.kopra.core.cluster.Topology;
import io.kopra.core.environment.Lane;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.JumpRequest;
import io.kopra.core.proto.NodeMessage;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Asks for a position jump in this node's shards while one is required. Only a map with this process's token answers
 * that: any other jump may itself be part of the lost history.
 *
 * <p>After a forced start it first asks for a map without {@code abandonedIds}, so that this node serves no group while
 * they could return with another history.
 */
public record JumpRequester(
        Topology topology,
        Messenger messenger,
        long runId,
        Set<Integer> abandonedIds,
        Consumer<JumpRequest> ownController) {
    /** Called once per tick, and after each new map. */
    public void advanceRequest() {
        int ownId = topology.getMemberId();
        Member member = topology.findMember(ownId);
        List<Integer> skippedIds = abandonedIds.stream()
                .filter(memberId -> topology.findMember(memberId) != null)
                .toList();
        if (!skippedIds.isEmpty()) {
            topology.getPendingJumps().setJumpRequired(true);
            handleRequest(
                    ownId,
                    JumpRequest.newBuilder()
                            .setMemberId(ownId)
                            .addAllSkippedMemberIds(skippedIds)
                            .build());
        } else if (member != null && member.getJumpToken() == runId) {
            topology.getPendingJumps().setJumpRequired(false);
        } else if (topology.getPendingJumps().isJumpRequired()) {
            handleRequest(
                    ownId,
                    JumpRequest.newBuilder().setMemberId(ownId).setToken(runId).build());
        }
    }

    /** Each member that may be the controller passes a request on once, since the requester's link to it may be down. */
    public void handleRequest(int senderId, JumpRequest request) {
        ownController.accept(request);
        if (senderId == request.getMemberId()) {
            ShardMap shardMap = topology.getShardMap();
            NodeMessage message =
                    NodeMessage.newBuilder().setJumpRequest(request).build();
            Stream.concat(
                            ShardRecords.getSystemShard(shardMap).getMemberIdsList().stream(),
                            Stream.of(shardMap.getRecoveryMemberId()))
                    .filter(memberId -> memberId != senderId
                            && memberId != topology.getMemberId()
                            && memberId != ShardRecords.NO_MEMBER)
                    .forEach(memberId -> messenger.sendToMember(memberId, Lane.CONTROL, message));
        }
    }
}
