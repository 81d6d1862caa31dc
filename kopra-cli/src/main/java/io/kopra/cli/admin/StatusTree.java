package io.kopra.cli.admin;

import com.google.common.collect.Lists;
import io.kopra.api.proto.AdminGrpc;
import io.kopra.api.proto.CollectStatusesRequest;
import io.kopra.api.proto.CollectStatusesResponse;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.ShardMap;
import io.kopra.client.AdminClient;
import io.kopra.client.AdminClient.NodeResult;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Fetches every member's status with few connections: the first node of each batch of one site's members asks the rest.
 * A member that its batch does not report is asked directly, so a failure is always one that the caller saw itself
 * (journal/cold-start.md).
 *
 * @param minBatchSize the members of a smaller batch are asked directly
 */
record StatusTree(AdminClient admin, Duration nodeTimeout, int minBatchSize) {
    /** Fewer TLS handshakes than this cost less than the additional hop. */
    static final int DEFAULT_MIN_BATCH_SIZE = 8;

    /** At 1,000 nodes, the caller then makes as many handshakes as each node that it asks. */
    private static final int MAX_BATCH_SIZE = 32;

    List<NodeResult<NodeStatus>> fetchStatuses(ShardMap shardMap) {
        List<CompletableFuture<CollectStatusesResponse>> collections =
                shardMap.getMembersList().stream().collect(Collectors.groupingBy(Member::getSite)).values().stream()
                        .flatMap(siteMembers -> Lists.partition(siteMembers, MAX_BATCH_SIZE).stream())
                        .filter(batch -> batch.size() >= minBatchSize)
                        .map(this::collectBatch)
                        .toList();
        Map<String, NodeStatus> statusesByAddress = new HashMap<>();
        collections.forEach(
                collection -> statusesByAddress.putAll(collection.join().getStatusesMap()));
        return admin.callMembers(shardMap.getMembersList(), address -> {
            NodeStatus status = statusesByAddress.get(address);
            return status == null ? admin.getStatus(address, nodeTimeout) : CompletableFuture.completedFuture(status);
        });
    }

    /** The response is empty if the batch's first node fails. */
    private CompletableFuture<CollectStatusesResponse> collectBatch(List<Member> batch) {
        CollectStatusesRequest request = CollectStatusesRequest.newBuilder()
                .addAllAddresses(Lists.transform(batch, Member::getAddress))
                .setTimeoutMillis((int) (nodeTimeout.toMillis() / 2))
                .build();
        return admin.callMethod(
                        batch.getFirst().getAddress(), AdminGrpc.getCollectStatusesMethod(), request, nodeTimeout)
                .exceptionally(_ -> CollectStatusesResponse.getDefaultInstance());
    }
}
