package io.kopra.mailserver.account;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.mockito.AdditionalAnswers;
import org.mockito.Mockito;

class SpoolTest {
    private static final int WRITE_BYTES = 2 << 20;

    private long capacityBytes = WRITE_BYTES + 1_001;

    @Test
    void keepsItsBytesAfterAPartialWrite() throws IOException {
        byte[] expected = new byte[3 * WRITE_BYTES];
        new Random(1).nextBytes(expected);
        try (FileChannel file = Spool.openTemporaryFile();
                Spool spool = new Spool(() -> limitCapacity(file))) {
            spool.write(expected, 0, WRITE_BYTES);
            assertThatThrownBy(() -> spool.write(expected, WRITE_BYTES, WRITE_BYTES))
                    .isInstanceOf(IOException.class);
            assertThat(Arrays.mismatch(spool.getInputStream().readAllBytes(), Arrays.copyOf(expected, 2 * WRITE_BYTES)))
                    .isEqualTo(-1);

            capacityBytes = Long.MAX_VALUE;
            spool.write(expected, 2 * WRITE_BYTES, WRITE_BYTES);
            assertThat(Arrays.mismatch(spool.getInputStream().readAllBytes(), expected))
                    .isEqualTo(-1);
        }
    }

    /** Returns a view of {@code file} on a disk of {@link #capacityBytes}. */
    private FileChannel limitCapacity(FileChannel file) {
        return Mockito.mock(FileChannel.class, invocation -> {
            if (!invocation.getMethod().getName().equals("write")) {
                Object result = invocation.getMethod().invoke(file, invocation.getArguments());
                return result instanceof FileChannel ? invocation.getMock() : result;
            }
            ByteBuffer bytes = invocation.getArgument(0);
            int byteCount = (int) Math.min(bytes.remaining(), capacityBytes - file.position());
            if (byteCount == 0) {
                throw new IOException("No space left on device");
            }
            int writtenBytes = file.write(bytes.slice().limit(byteCount));
            bytes.position(bytes.position() + writtenBytes);
            return writtenBytes;
        });
    }

    @Test
    void readsItsFileInBlocksForSingleBytes() throws IOException {
        try (FileChannel file = Spool.openTemporaryFile()) {
            FileChannel spy = Mockito.mock(FileChannel.class, AdditionalAnswers.delegatesTo(file));
            Spool spool = new Spool(() -> spy);
            spool.write(new byte[2 << 20]);
            Mockito.clearInvocations(spy);
            InputStream input = spool.getInputStream();
            for (int index = 0; index < 100; index++) {
                assertThat(input.read()).isZero();
            }
            assertThat(Mockito.mockingDetails(spy).getInvocations()).hasSize(1);
        }
    }
}
