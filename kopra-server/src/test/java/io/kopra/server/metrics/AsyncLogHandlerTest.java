package io.kopra.server.metrics;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.kopra.server.Fixtures;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.concurrent.CountDownLatch;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import org.junit.jupiter.api.Test;

class AsyncLogHandlerTest {
    @Test
    void printReturnsWhileTheOutputIsBlocked() throws Exception {
        CountDownLatch unblocked = new CountDownLatch(1);
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        PrintStream output = new PrintStream(bytes, true, UTF_8) {
            @Override
            public void writeBytes(byte[] data) {
                boolean _ = Uninterruptibles.awaitUninterruptibly(unblocked, Fixtures.TIMEOUT);
                unblocked.countDown();
                super.writeBytes(data);
            }
        };
        PrintStream stream = new AsyncLogHandler(output, new LogFormatter("a1")).createStream();

        stream.println("Größe");
        stream.print("x".repeat(2 * AsyncLogHandler.MAX_QUEUED_CHARS));
        assertThat(bytes.size()).isZero();
        unblocked.countDown();

        Fixtures.waitUntil("the drops are reported", () -> bytes.toString(UTF_8).contains("recordCount="));
        assertThat(bytes.toString(UTF_8)).startsWith("Größe").hasSizeLessThan(2 * AsyncLogHandler.MAX_QUEUED_CHARS);
    }

    @Test
    void dropsAndCountsRecordsWhileTheOutputIsBlocked() throws Exception {
        CountDownLatch unblocked = new CountDownLatch(1);
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        PrintStream output = new PrintStream(bytes, true, UTF_8) {
            @Override
            public void print(String text) {
                boolean _ = Uninterruptibles.awaitUninterruptibly(unblocked, Fixtures.TIMEOUT);
                unblocked.countDown();
                super.print(text);
            }
        };
        AsyncLogHandler handler = new AsyncLogHandler(output, new LogFormatter("a1"));

        for (int index = 0; index < 10; index++) {
            handler.publish(new LogRecord(Level.INFO, "x".repeat(AsyncLogHandler.MAX_QUEUED_CHARS / 4)));
        }
        handler.flush();
        assertThat(bytes.size()).isZero();
        unblocked.countDown();

        Fixtures.waitUntil("the drops are reported", () -> bytes.toString(UTF_8).contains("recordCount=6"));
        assertThat(bytes.toString(UTF_8).lines().count()).isEqualTo(5);
    }
}
