package io.kopra.server.reactor;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.client.transport.FrameType;
import io.kopra.client.transport.FramedStream;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;

class IoThreadsTest {
    @Test
    void streamReportsACloseThatOccursDuringItsMove() throws Exception {
        Queue<String> events = new ConcurrentLinkedQueue<>();
        FramedStream stream = new FramedStream(/* maxPayloadBytes= */ 1) {
            @Override
            protected void handleFrame(FrameType type, ByteBuffer payload) {
                events.add("frame");
            }

            @Override
            protected void handleClose(String cause) {
                events.add(cause);
            }
        };
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                IoThreads threads = new IoThreads(1)) {
            EventLoop source = threads.getHandshakeThread();
            Channel channel = new Bootstrap()
                    .group(source)
                    .channel(EpollSocketChannel.class)
                    .handler(stream)
                    .connect(server.getLocalSocketAddress())
                    .sync()
                    .channel();

            // One task, like a read that returns the end of the TLS handshake and the end of the input.
            source.submit(() -> {
                        IoThreads.moveChannel(channel, threads.getGroup().next(), () -> events.add("moved"));
                        var _ = channel.close();
                    })
                    .sync();
            // Runs after the tasks that the move and the close have queued.
            source.submit(() -> {}).sync();

            assertThat(events).containsExactly("the connection was closed");
        }
    }
}
