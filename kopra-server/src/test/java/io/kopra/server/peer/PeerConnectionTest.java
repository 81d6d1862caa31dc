package io.kopra.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.UnsafeByteOperations;
import io.kopra.core.environment.Lane;
import io.kopra.core.proto.Frame;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.Random;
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
        PeerConnection connection = new PeerConnection(Lane.BULK, null, null, null);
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
}
