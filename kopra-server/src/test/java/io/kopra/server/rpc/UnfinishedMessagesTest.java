package io.kopra.server.rpc;

import static io.kopra.server.Fixtures.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.MethodDescriptor;
import io.grpc.stub.ClientCalls;
import io.kopra.api.Mutations;
import io.kopra.api.proto.KopraGrpc;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.WatchRequest;
import io.kopra.junit.TestPorts;
import io.kopra.server.StubServer;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2DataFrame;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2StreamChannel;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class UnfinishedMessagesTest {
    private static final int SENT_BYTES = 8 << 20;

    /** A gRPC message header that announces twice the bytes that follow it. */
    private static final byte[] HALF_MESSAGE = ByteBuffer.allocate(5 + SENT_BYTES)
            .put((byte) 0)
            .putInt(2 * SENT_BYTES)
            .array();

    private StubServer server;

    @BeforeEach
    void startServer() throws Exception {
        server = new StubServer(TestPorts.reserveAddress(), null);
    }

    @AfterEach
    void stopServer() throws InterruptedException {
        server.close();
    }

    @Test
    void boundsUnfinishedMessagesAndServesOtherClients() throws Exception {
        List<RawConnection> connections =
                Stream.generate(() -> new RawConnection(server, null)).limit(3).toList();
        var stub = KopraGrpc.newBlockingV2Stub(server.openChannel(null));

        sendHalfMessages(connections.getFirst());
        assertThat(server.rpcServer.getUnfinishedBytes())
                .isBetween(UnfinishedMessages.MAX_CONNECTION_BYTES / 2, UnfinishedMessages.MAX_CONNECTION_BYTES);
        assertThat(stub.execute(createCommit(16 << 20)).hasError()).isFalse();

        sendHalfMessages(connections.get(1));
        sendHalfMessages(connections.get(2));
        assertThat(server.rpcServer.getUnfinishedBytes())
                .isLessThanOrEqualTo(UnfinishedMessages.MAX_TOTAL_BYTES + (1 << 20));
        assertThatThrownBy(() -> stub.execute(createCommit(16 << 20)))
                .hasMessageContaining("RESOURCE_EXHAUSTED: Unfinished messages");
        assertThat(stub.execute(createCommit(256 << 10)).hasError()).isFalse();

        connections.forEach(RawConnection::closeSocket);
        waitUntil("nothing is unfinished", () -> server.rpcServer.getUnfinishedBytes() == 0);
    }

    @Test
    void endsAWatchThatSendsASecondRequest() throws Exception {
        server.callHandler = (_, _) -> {};
        var method = KopraGrpc.getWatchMethod().toBuilder()
                .setType(MethodDescriptor.MethodType.BIDI_STREAMING)
                .build();
        var stream = ClientCalls.blockingBidiStreamingCall(server.openChannel(null), method, CallOptions.DEFAULT);
        Request watch =
                Request.newBuilder().setWatch(WatchRequest.getDefaultInstance()).build();
        stream.write(watch);
        stream.write(watch);

        assertThatThrownBy(stream::read).hasMessageContaining("CANCELLED");
    }

    /** Begins more messages than a connection may hold, and returns when the server has read them. */
    private void sendHalfMessages(RawConnection connection) throws Exception {
        for (long byteCount = 0; byteCount < UnfinishedMessages.MAX_CONNECTION_BYTES; byteCount += SENT_BYTES) {
            var _ = sendHalfMessage(connection);
        }
        assertThat(sendHalfMessage(connection).get().get("grpc-message")).contains("Unfinished messages");
    }

    /** Returns the trailers with which the server ends the stream. */
    private Future<Http2Headers> sendHalfMessage(RawConnection connection) {
        CompletableFuture<Http2Headers> trailers = new CompletableFuture<>();
        Http2StreamChannel stream = connection.startCall(trailers::complete);
        stream.writeAndFlush(new DefaultHttp2DataFrame(Unpooled.wrappedBuffer(HALF_MESSAGE)))
                .awaitUninterruptibly();
        return trailers;
    }

    private static Request createCommit(int valueBytes) {
        Request.Builder request = Request.newBuilder();
        request.getCommitBuilder()
                .getWritesBuilder()
                .addMutations(Mutations.createPut(ByteString.EMPTY, ByteString.copyFrom(new byte[valueBytes])));
        return request.build();
    }
}
