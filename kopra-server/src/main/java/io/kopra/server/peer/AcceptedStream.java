package io.kopra.server.peer;

import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.kopra.core.environment.Lane;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/** A stream that a peer has opened. It carries that peer's frames, and this node's if a link is attached. */
final class AcceptedStream extends ServerCall.Listener<InputStream> implements FrameReceiver.Source {
    private final ServerCall<InputStream, InputStream> call;
    private final FrameReceiver.Reader reader;
    private volatile @Nullable PeerLink link;
    private volatile boolean isClosed;

    AcceptedStream(ServerCall<InputStream, InputStream> call, Lane lane, FrameReceiver receiver) {
        this.call = call;
        reader = receiver.startReading(this, lane, call.getAttributes());
    }

    /** Flushes {@code sendingLink} whenever this stream has room again, or ends. */
    void attachLink(PeerLink sendingLink) {
        link = sendingLink;
    }

    boolean isOpen() {
        return !isClosed;
    }

    boolean isReady() {
        return call.isReady();
    }

    /** Drops {@code frame} if the stream has ended. Called on the link's I/O thread, which may not be the stream's. */
    synchronized void sendFrame(InputStream frame) {
        if (!isClosed) {
            call.sendMessage(frame);
        }
    }

    @Override
    public void requestFrame() {
        call.request(1);
    }

    @Override
    public synchronized void closeStream(Status status) {
        if (!isClosed) {
            call.close(status, new Metadata());
            onCancel();
        }
    }

    @Override
    public void onMessage(InputStream message) {
        reader.readFrame(message);
    }

    @Override
    public void onReady() {
        PeerLink attachedLink = link;
        if (attachedLink != null) {
            attachedLink.requestFlush();
        }
    }

    @Override
    public void onHalfClose() {
        closeStream(Status.OK);
    }

    @Override
    public void onCancel() {
        isClosed = true;
        onReady();
    }
}
