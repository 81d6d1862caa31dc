package io.kopra.server.metrics;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.logging.Formatter;
import java.util.logging.Handler;
import java.util.logging.Level;
import java.util.logging.LogRecord;

/** Writes records on its own thread, so that a blocked output blocks no caller. Drops records while its queue is full. */
final class AsyncLogHandler extends Handler {
    static final int MAX_QUEUED_CHARS = 1 << 20;

    /** The heap of a queued write, however short. */
    private static final int MIN_WRITE_CHARS = 64;

    private static final Duration FLUSH_TIMEOUT = Duration.ofSeconds(1);

    private final Executor writer = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("kopra-log").daemon().factory());
    private final AtomicLong queuedChars = new AtomicLong();
    private final AtomicLong unreportedDropCount = new AtomicLong();
    private final PrintStream output;

    AsyncLogHandler(PrintStream output, Formatter formatter) {
        this.output = output;
        setFormatter(formatter);
    }

    @Override
    public void publish(LogRecord logRecord) {
        if (!isLoggable(logRecord)) {
            return;
        }
        if (queuedChars.get() >= MAX_QUEUED_CHARS) {
            unreportedDropCount.incrementAndGet();
            return;
        }
        String line = getFormatter().format(logRecord);
        queuedChars.addAndGet(line.length());
        writer.execute(() -> {
            output.print(line);
            finishWrite(line.length());
        });
    }

    /** Returns a stream to the same output and queue. Each write that is dropped counts as a record. */
    PrintStream createStream() {
        OutputStream stream = new OutputStream() {
            @Override
            public void write(int value) {
                write(new byte[] {(byte) value}, 0, 1);
            }

            @Override
            public void write(byte[] bytes, int offset, int length) {
                if (queuedChars.get() >= MAX_QUEUED_CHARS) {
                    unreportedDropCount.incrementAndGet();
                    return;
                }
                byte[] copy = Arrays.copyOfRange(bytes, offset, offset + length);
                int queuedSize = Math.max(length, MIN_WRITE_CHARS);
                queuedChars.addAndGet(queuedSize);
                writer.execute(() -> {
                    output.writeBytes(copy);
                    finishWrite(queuedSize);
                });
            }
        };
        return new PrintStream(stream, /* autoFlush= */ false, output.charset());
    }

    private void finishWrite(int queuedSize) {
        if (queuedChars.addAndGet(-queuedSize) == 0 && unreportedDropCount.get() > 0) {
            output.print(getFormatter()
                    .format(new LogRecord(
                            Level.WARNING,
                            "Dropped log records, because the output was blocked: recordCount="
                                    + unreportedDropCount.getAndSet(0))));
        }
        output.flush();
    }

    /** Waits up to {@link #FLUSH_TIMEOUT} until the queued records are written. */
    @Override
    public void flush() {
        CountDownLatch written = new CountDownLatch(1);
        writer.execute(written::countDown);
        boolean _ = Uninterruptibles.awaitUninterruptibly(written, FLUSH_TIMEOUT);
    }

    /** The handler stays usable, because LogManager closes it while the node is still stopping. */
    @Override
    public void close() {
        flush();
    }
}
