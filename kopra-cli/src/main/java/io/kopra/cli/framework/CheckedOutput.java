package io.kopra.cli.framework;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Pipe;
import org.jspecify.annotations.Nullable;

/** Keeps the first failure of a write, which a {@link java.io.PrintStream} above it would discard. */
final class CheckedOutput extends FilterOutputStream {
    private volatile @Nullable IOException firstFailure;

    CheckedOutput(OutputStream output) {
        super(output);
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        try {
            out.write(bytes, offset, length);
        } catch (IOException e) {
            firstFailure = firstFailure == null ? e : firstFailure;
            throw e;
        }
    }

    /** Returns null if every write succeeded, or the reader has closed its pipe, as {@code head} does. */
    @Nullable
    IOException findFailure() {
        IOException failure = firstFailure;
        return failure == null || getBrokenPipeMessage().equals(failure.getMessage()) ? null : failure;
    }

    /** Java reports EPIPE only as a text, in the language of the system. */
    private static String getBrokenPipeMessage() {
        try {
            Pipe pipe = Pipe.open();
            pipe.source().close();
            try (Pipe.SinkChannel sink = pipe.sink()) {
                sink.write(ByteBuffer.allocate(1));
            }
            return "";
        } catch (IOException e) {
            return String.valueOf(e.getMessage());
        }
    }
}
