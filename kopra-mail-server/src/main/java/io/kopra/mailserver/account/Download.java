package io.kopra.mailserver.account;

import com.google.protobuf.ByteString;
import io.kopra.api.Key;
import io.kopra.api.StreamedValue;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.LongStream;

/**
 * A large message, whose chunks are fetched as far as a reader gets. Chunks never change, so unlike {@link
 * KopraClient#downloadValue} it needs no pin, and continues at another site if one fails.
 */
final class Download implements AutoCloseable {
    private static final int MAX_CHUNKS_PER_READ = 8;

    private final AccountGroup group;
    private final StreamedValue tail;
    private final Spool spool = new Spool();
    private int nextChunkIndex;

    Download(AccountGroup group, ByteString head, StreamedValue tail) throws IOException {
        this.group = group;
        this.tail = tail;
        head.writeTo(spool);
    }

    StreamedValue getTail() {
        return tail;
    }

    InputStream openStream() {
        return spool.openStream(this::fetchChunks);
    }

    @Override
    public void close() {
        spool.close();
    }

    /** Throws no IOException, for which James would silently omit the message from its response. */
    private void fetchChunks() {
        long chunkCount = Math.ceilDiv(tail.sizeBytes(), StreamedValue.CHUNK_BYTES);
        List<Key> keys = LongStream.range(nextChunkIndex, chunkCount)
                .limit(nextChunkIndex == 0 ? 1 : MAX_CHUNKS_PER_READ)
                .mapToObj(index ->
                        StreamedValue.createChunkPrefix(tail.uploadId()).appendElements(index))
                .toList();
        for (ByteString chunk : group.getValues(keys)) {
            try {
                if (chunk == null) {
                    throw new EOFException("The message was expunged while it was read");
                }
                // The spool keeps the bytes in memory if it cannot write its file.
                nextChunkIndex++;
                spool.write(chunk.toByteArray());
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
        }
    }
}
