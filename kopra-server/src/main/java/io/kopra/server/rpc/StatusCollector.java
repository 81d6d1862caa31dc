package io.kopra.server.rpc;

import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.kopra.api.proto.CollectStatusesRequest;
import io.kopra.api.proto.CollectStatusesResponse;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.ShardMap;
import io.kopra.client.AdminClient;
import io.kopra.client.AdminClient.NodeResult;
import io.kopra.client.ClientConfig;
import io.kopra.server.config.NodeConfig.NetworkConfig;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Fetches the statuses of other members for an operator. Each collection has a client of its own, so its TLS handshakes
 * stay off the node's I/O threads, and no connection remains.
 */
public final class StatusCollector {
    private static final int MAX_CONCURRENT_COLLECTIONS = 4;
    private static final long MAX_TIMEOUT_MILLIS = 10_000;

    /** The client's configuration needs a site, which only selects its dial addresses. */
    private static final String SITE_NAME = "local";

    private final ClientConfig clientConfig;
    private final Supplier<ShardMap> shardMapReader;
    private final Semaphore permits = new Semaphore(MAX_CONCURRENT_COLLECTIONS);

    /** {@code shardMapReader} may be called on any thread. */
    public StatusCollector(NetworkConfig network, Supplier<ShardMap> shardMapReader) {
        this.clientConfig = new ClientConfig(
                SITE_NAME,
                Map.of(SITE_NAME, List.of(network.address())),
                network.tls(),
                Map.of(SITE_NAME, network.dialAddresses()));
        this.shardMapReader = shardMapReader;
    }

    /** Answers on a new thread. */
    void startCollection(CollectStatusesRequest request, ServerCallStreamObserver<CollectStatusesResponse> responses) {
        if (!permits.tryAcquire()) {
            responses.onError(Status.RESOURCE_EXHAUSTED
                    .withDescription(MAX_CONCURRENT_COLLECTIONS + " status collections are already running")
                    .asException());
            return;
        }
        // Without a handler, a response to a cancelled call throws.
        responses.setOnCancelHandler(() -> {});
        Thread.ofPlatform().name("kopra-status").daemon().start(() -> {
            try {
                responses.onNext(collectStatuses(request));
                responses.onCompleted();
            } catch (RuntimeException e) {
                // The TLS files are being replaced, or the process has no file descriptors left. Neither stops the
                // node.
                responses.onError(
                        Status.UNAVAILABLE.withDescription(e.getMessage()).asException());
            } finally {
                permits.release();
            }
        });
    }

    private CollectStatusesResponse collectStatuses(CollectStatusesRequest request) {
        Set<String> addresses = Set.copyOf(request.getAddressesList());
        List<Member> members = shardMapReader.get().getMembersList().stream()
                .filter(member -> addresses.contains(member.getAddress()))
                .toList();
        Duration timeout =
                Duration.ofMillis(Math.min(Integer.toUnsignedLong(request.getTimeoutMillis()), MAX_TIMEOUT_MILLIS));
        CollectStatusesResponse.Builder response = CollectStatusesResponse.newBuilder();
        try (AdminClient admin = new AdminClient(clientConfig)) {
            admin.requireCluster(shardMapReader.get().getClusterId());
            for (NodeResult<NodeStatus> result :
                    admin.callMembers(members, address -> admin.getStatus(address, timeout))) {
                if (result.value() != null) {
                    response.putStatuses(result.member().getAddress(), result.value());
                }
            }
        }
        return response.build();
    }
}
