package io.kopra.client;

import io.grpc.Channel;
import io.grpc.ClientInterceptors;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.stub.MetadataUtils;
import io.kopra.api.KopraException;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.ShardMap;
import io.kopra.client.config.Channels;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** The cluster that an {@link AdminClient} acts on. A node of another one may have taken a dead member's address. Thread-safe. */
final class ExpectedCluster {
    private final AtomicReference<String> clusterId = new AtomicReference<>("");

    /** Only the first id that is not empty has an effect. */
    void setClusterId(String id) {
        clusterId.compareAndSet("", id);
    }

    /** A node of another cluster executes no admin call of the returned channel. */
    Channel addHeader(Channel channel) {
        Metadata headers = new Metadata();
        headers.put(Channels.CLUSTER_ID_HEADER, clusterId.get());
        return ClientInterceptors.intercept(channel, MetadataUtils.newAttachHeadersInterceptor(headers));
    }

    /** Returns null unless {@code answer}, a response or a call's failure, is from another cluster. */
    @Nullable
    KopraException findMismatch(String nodeDescription, Object answer) {
        String actualId = extractClusterId(answer);
        String expectedId = clusterId.get();
        if (actualId == null || actualId.isEmpty() || expectedId.isEmpty() || actualId.equals(expectedId)) {
            return null;
        }
        return new KopraException(KopraException.createError(
                        ErrorCode.UNAVAILABLE,
                        "%s belongs to cluster %s, not to %s".formatted(nodeDescription, actualId, expectedId))
                .toBuilder()
                .setIsFromOtherCluster(true)
                .build());
    }

    private static @Nullable String extractClusterId(Object answer) {
        if (answer instanceof ShardMap shardMap) {
            return shardMap.getClusterId();
        }
        if (answer instanceof NodeStatus status) {
            return status.getClusterId();
        }
        Metadata trailers = answer instanceof Throwable failure ? Status.trailersFromThrowable(failure) : null;
        return trailers == null ? null : trailers.get(Channels.CLUSTER_ID_HEADER);
    }
}
