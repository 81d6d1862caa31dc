package io.kopra.server.peer;

import io.kopra.api.KopraException;
import io.kopra.api.proto.ErrorCode;
import io.kopra.core.proto.Frame;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The node to which peers' frames go.
 *
 * @param frameHandler called on the event loop
 * @param clusterId called on any thread; empty while the node has no shard map
 */
public record FrameReceiver(Consumer<Frame> frameHandler, Supplier<String> clusterId) {
    /** Throws {@link KopraException} if the frame is from another cluster. */
    Frame decodeFrame(ByteBuffer payload) throws IOException {
        Frame frame = Frame.parseFrom(payload);
        String expectedId = clusterId.get();
        if (!expectedId.isEmpty()
                && !frame.getClusterId().isEmpty()
                && !frame.getClusterId().equals(expectedId)) {
            throw new KopraException(
                    ErrorCode.PERMISSION_DENIED,
                    "The sender at %s belongs to cluster %s, and the receiver to cluster %s"
                            .formatted(frame.getSenderAddress(), frame.getClusterId(), expectedId));
        }
        return frame;
    }
}
