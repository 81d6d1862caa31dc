package io.kopra.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.UnsafeByteOperations;
import io.kopra.client.transport.FrameType;
import io.kopra.core.environment.Lane;
import io.kopra.core.proto.Frame;
import io.kopra.core.runtime.ByteBudget;
import io.kopra.server.reactor.Priority;
import io.kopra.server.reactor.Reactor;
import io.kopra.server.security.Credential;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PeerConnectionTest {
    @Test
    void writesALargeFrameWithoutACopyOfItsEntries() {
        byte[] entries = new byte[8 << 20];
        new Random(1).nextBytes(entries);
        Frame frame = Frame.newBuilder()
                .setClusterId("cluster")
                .setReplicaMessages(UnsafeByteOperations.unsafeWrap(entries))
                .setIsBulk(true)
                .build();
        PeerConnection connection = new PeerConnection(Lane.BULK, null, null, null, null);
        EmbeddedChannel channel = new EmbeddedChannel(connection);

        var _ = connection.writeDataFrame(frame);
        // A copy would lack this change.
        entries[entries.length / 2]++;
        channel.flush();
        ByteBuf written = channel.readOutbound();

        assertThat(written.skipBytes(1).readInt()).isEqualTo(frame.getSerializedSize());
        assertThat(ByteBufUtil.getBytes(written)).isEqualTo(frame.toByteArray());
        written.release();
    }

    @Test
    void decodesTheLargeFramesOfAllPeersWithinOneBudget() throws Exception {
        Frame largeFrame = Frame.newBuilder()
                .setReplicaMessages(UnsafeByteOperations.unsafeWrap(new byte[4 << 20]))
                .build();
        Frame smallFrame = Frame.newBuilder().setIsBulk(true).build();
        List<Frame> frames = new CopyOnWriteArrayList<>();
        FrameReceiver receiver = new FrameReceiver(frames::add, () -> "");
        TrafficCounters counters = new TrafficCounters();
        ByteBudget budget = new ByteBudget(10 << 20);
        Reactor reactor = new Reactor(Duration.ZERO, Throwable::printStackTrace);
        List<EmbeddedChannel> channels = Stream.generate(
                        () -> openChannel(new PeerConnection(Lane.BULK, reactor, receiver, counters, budget)))
                .limit(3)
                .toList();
        channels.forEach(channel -> channel.writeInbound(encodeFrame(largeFrame), encodeFrame(smallFrame)));
        var _ = channels.get(1).close();
        reactor.start(() -> Long.MAX_VALUE);
        try {
            awaitQueuedEvents(reactor);
            channels.getLast().runPendingTasks();
            assertThat(counters.receivedFrames.sum()).isZero();
            assertThat(channels.getLast().config().isAutoRead()).isFalse();

            // The closed connection passes its reservation on.
            for (EmbeddedChannel channel : channels) {
                channel.runPendingTasks();
                awaitQueuedEvents(reactor);
            }

            assertThat(frames).extracting(Frame::getIsBulk).containsExactly(false, true, false, true);
            channels.getLast().runPendingTasks();
            assertThat(channels.getLast().config().isAutoRead()).isTrue();
        } finally {
            assertThat(reactor.stop()).isTrue();
        }
    }

    private static EmbeddedChannel openChannel(PeerConnection connection) {
        EmbeddedChannel channel = new EmbeddedChannel(connection);
        channel.freezeTime();
        connection.startReading(Credential.INSECURE);
        return channel;
    }

    private static ByteBuf encodeFrame(Frame frame) {
        return Unpooled.buffer()
                .writeByte(FrameType.DATA.getCode())
                .writeInt(frame.getSerializedSize())
                .writeBytes(frame.toByteArray());
    }

    private static void awaitQueuedEvents(Reactor reactor) throws Exception {
        CompletableFuture<Boolean> marker = new CompletableFuture<>();
        reactor.submitEvent(Priority.BULK, () -> marker.complete(true));
        marker.get(1, TimeUnit.MINUTES);
    }
}
