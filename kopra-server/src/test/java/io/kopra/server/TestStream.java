package io.kopra.server;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.kopra.api.proto.StreamHello;
import io.kopra.api.proto.StreamKind;
import io.kopra.client.transport.FrameType;
import io.kopra.client.transport.FramedStream;
import io.kopra.client.transport.StreamDialer;
import io.netty.handler.ssl.SslContext;
import java.nio.ByteBuffer;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;

/** A framed stream to a {@link StubServer}, on which a test sends any frame. */
public final class TestStream extends FramedStream {
    public final BlockingQueue<ByteString> payloads = new LinkedBlockingQueue<>();
    public volatile boolean hasKeepalive;

    private final CompletableFuture<Boolean> isAccepted = new CompletableFuture<>();
    private final BlockingQueue<String> closeCauses = new LinkedBlockingQueue<>();

    private TestStream() {
        super(Integer.MAX_VALUE);
    }

    /** Returns when the server has accepted or closed the stream. */
    public static TestStream openStream(StubServer server, SslContext sslContext, StreamKind kind, int version) {
        TestStream stream = new TestStream();
        StreamHello hello =
                StreamHello.newBuilder().setKind(kind).setVersion(version).build();
        new StreamDialer(server.clientThreads.next(), sslContext, (int) Fixtures.TIMEOUT.toMillis())
                .connectStream(stream, server.address, server.address, () -> stream.sendFrame(FrameType.HELLO, hello));
        stream.isAccepted.join();
        return stream;
    }

    public boolean isAccepted() {
        return isAccepted.join();
    }

    public void sendData(MessageLite message) {
        sendFrame(FrameType.DATA, message);
    }

    public String awaitCloseCause() throws InterruptedException {
        return Fixtures.takeNext(closeCauses);
    }

    @Override
    protected void handleFrame(FrameType type, ByteBuffer payload) {
        if (type == FrameType.KEEPALIVE) {
            hasKeepalive = true;
        } else if (!isAccepted.complete(true)) {
            payloads.add(ByteString.copyFrom(payload));
        }
    }

    @Override
    protected void handleClose(String cause) {
        closeCauses.add(cause);
        isAccepted.complete(false);
    }
}
