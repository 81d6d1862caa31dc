package io.kopra.client;

import io.grpc.CallCredentials;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.Status;
import io.kopra.api.proto.ShardMap;
import io.kopra.client.config.PemFiles;
import io.kopra.client.transport.FramedStream;
import io.netty.handler.ssl.SslHandler;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a client from sending to a node whose key its newest shard map revokes. As the credentials of a gRPC call, it fails that
 * call before the request is sent. Thread-safe.
 */
final class RevokedNodeKeys extends CallCredentials {
    private static final String REVOKED_CAUSE = "the key of the node's certificate is revoked";

    private volatile ShardMap shardMap = ShardMap.getDefaultInstance();

    /** Ignores a map that is not newer, or that belongs to another cluster than the first one. */
    synchronized void adoptShardMap(ShardMap newMap) {
        if (newMap.getVersion() > shardMap.getVersion()
                && (shardMap.getVersion() == 0 || shardMap.getClusterId().equals(newMap.getClusterId()))) {
            shardMap = newMap;
        }
    }

    /** Requires that the TLS handshake of {@code stream}, if any, has finished. */
    void closeIfRevoked(FramedStream stream) {
        SslHandler tls = stream.getChannel().pipeline().get(SslHandler.class);
        if (tls != null && isRevoked(tls.engine().getSession())) {
            stream.closeStream(REVOKED_CAUSE);
        }
    }

    @Override
    public void applyRequestMetadata(RequestInfo request, Executor executor, MetadataApplier applier) {
        if (isRevoked(request.getTransportAttrs().get(Grpc.TRANSPORT_ATTR_SSL_SESSION))) {
            // With a cause, AdminClient discards the channel. Its next one may meet the node's new key.
            applier.fail(Status.UNAVAILABLE.withCause(new SSLPeerUnverifiedException(REVOKED_CAUSE)));
        } else {
            applier.apply(new Metadata());
        }
    }

    private boolean isRevoked(@Nullable SSLSession session) {
        ShardMap currentMap = shardMap;
        if (session == null || currentMap.getRevokedKeysCount() == 0) {
            return false;
        }
        try {
            String keyHash = PemFiles.hashPublicKey(session.getPeerCertificates()[0]);
            return currentMap.getRevokedKeysList().stream()
                    .anyMatch(key -> key.getKeyHash().equals(keyHash));
        } catch (SSLPeerUnverifiedException exception) {
            return true;
        }
    }
}
