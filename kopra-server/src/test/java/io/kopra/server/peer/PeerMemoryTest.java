package io.kopra.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.UnsafeByteOperations;
import io.kopra.core.environment.Lane;
import io.kopra.core.environment.MemoryPool;
import io.kopra.core.model.NodeSettings.Capacity;
import io.kopra.core.proto.Frame;
import io.kopra.server.reactor.IoThreads;
import io.kopra.server.reactor.Reactor;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class PeerMemoryTest {
    private static final Capacity SMALLEST_CAPACITY = Capacity.computeForHeap(345 << 20);

    @Test
    void unsentFramesDoNotGrowWithTheNumberOfPeers() {
        Frame frame = Frame.newBuilder()
                .setReplicaMessages(UnsafeByteOperations.unsafeWrap(new byte[15 << 20]))
                .build();
        // The reactor never runs, so no link connects.
        Reactor reactor = new Reactor(Duration.ZERO, Throwable::printStackTrace);
        try (IoThreads ioThreads = new IoThreads(1)) {
            PeerNetwork network = new PeerNetwork(
                    reactor,
                    ioThreads,
                    null,
                    new FrameReceiver(_ -> {}, () -> ""),
                    new TrafficCounters(),
                    new MemoryPool(SMALLEST_CAPACITY));
            long queuedBytes = 0;
            for (int port = 1; port <= 64; port++) {
                String address = "127.0.0.1:" + port;
                network.sendFrame(address, Lane.BULK, frame);
                network.sendFrame(address, Lane.BULK, frame);
                queuedBytes += network.countQueuedBytes(address, Lane.BULK);
            }

            assertThat(queuedBytes)
                    .as("bytes of the frames that wait for all peers")
                    .isLessThan(3 * SMALLEST_CAPACITY.maxBufferedBytes());
        } finally {
            reactor.cancelStart();
        }
    }
}
