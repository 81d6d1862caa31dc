package io.kopra.backup.repository;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class FramesTest {
    /** After the magic number, the descriptor and the window size, in a frame with a size of four bytes. */
    private static final int HIGHEST_SIZE_BYTE_INDEX = 9;

    private final BytesValue message = BytesValue.of(ByteString.copyFrom(new byte[3 << 20]));
    private final byte[] frame = Frames.encodeFrame(message);

    @Test
    void damagedSizeAllocatesOnlyTheRealContent() {
        assertThat(Frames.decodeFrame(BytesValue.parser(), frame, "pack")).isEqualTo(message);
        frame[HIGHEST_SIZE_BYTE_INDEX] ^= 8;
        assertThat(Zstd.getFrameContentSize(frame)).isGreaterThan(128 << 20);
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long initialBytes = threads.getCurrentThreadAllocatedBytes();

        assertDamaged(frame);

        assertThat(threads.getCurrentThreadAllocatedBytes() - initialBytes).isLessThan(64 << 20);
    }

    @Test
    void missingOrWrongChecksumIsDamage() {
        assertDamaged(Arrays.copyOf(frame, frame.length - 1));
        frame[frame.length - 1] ^= 1;
        assertDamaged(frame);
    }

    private static void assertDamaged(byte[] damagedFrame) {
        assertThatThrownBy(() -> Frames.decodeFrame(BytesValue.parser(), damagedFrame, "pack"))
                .hasMessageContaining("damaged");
    }
}
