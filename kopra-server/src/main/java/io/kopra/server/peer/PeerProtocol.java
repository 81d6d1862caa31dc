package io.kopra.server.peer;

import com.google.common.collect.ImmutableBiMap;
import io.kopra.api.proto.StreamHello;
import io.kopra.api.proto.StreamKind;
import io.kopra.core.environment.Lane;
import io.kopra.core.environment.Network;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The first frame of a connection between nodes. */
public final class PeerProtocol {
    private static final ImmutableBiMap<Lane, StreamKind> KINDS = ImmutableBiMap.of(
            Lane.CONTROL, StreamKind.STREAM_KIND_PEER_CONTROL,
            Lane.LIVE, StreamKind.STREAM_KIND_PEER_LIVE,
            Lane.BULK, StreamKind.STREAM_KIND_PEER_BULK);

    private PeerProtocol() {}

    /** Returns null if {@code kind} is not that of a peer. */
    public static @Nullable Lane findLane(StreamKind kind) {
        return KINDS.inverse().get(kind);
    }

    public static String describeVersionConflict(int callerVersion) {
        return ("The calling node uses peer protocol version %d, and the called node version %d. "
                        + "Stop all nodes, and start them with the same release")
                .formatted(callerVersion, Network.PROTOCOL_VERSION);
    }

    static StreamHello.Builder createHello(Lane lane) {
        return StreamHello.newBuilder()
                .setKind(Objects.requireNonNull(KINDS.get(lane)))
                .setVersion(Network.PROTOCOL_VERSION);
    }
}
