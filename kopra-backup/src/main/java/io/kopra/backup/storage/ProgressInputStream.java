package io.kopra.backup.storage;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;

/** Limits the size of each read, and reports it to a listener. */
final class ProgressInputStream extends FilterInputStream {
    static final int MAX_READ_BYTES = 64 << 10;

    private final Runnable progressListener;

    ProgressInputStream(InputStream input, Runnable progressListener) {
        super(input);
        this.progressListener = progressListener;
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
        int byteCount = in.read(buffer, offset, Math.min(length, MAX_READ_BYTES));
        progressListener.run();
        return byteCount;
    }
}
