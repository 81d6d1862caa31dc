package io.kopra.mailserver.account;

import com.google.protobuf.ByteString;
import io.kopra.api.StreamedValue;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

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

    /** Passes each chunk to {@code consumer} without a spool. Returns false if the message has been expunged. */
    static boolean forEachChunk(AccountGroup group, StreamedValue tail, Consumer<ByteString> consumer) {
        for (int index = 0; index < countChunks(tail); index += MAX_CHUNKS_PER_READ) {
            for (ByteString chunk : readChunks(group, tail, index, MAX_CHUNKS_PER_READ)) {
                if (chunk == null) {
                    return false;
                }
                consumer.accept(chunk);
            }
        }
        return true;
    }

    private static long countChunks(StreamedValue tail) {
        return Math.ceilDiv(tail.sizeBytes(), StreamedValue.CHUNK_BYTES);
    }

    private static List<@Nullable ByteString> readChunks(
            AccountGroup group, StreamedValue tail, int firstIndex, int maxCount) {
        return group.getValues(LongStream.range(firstIndex, countChunks(tail))
                .limit(maxCount)
                .mapToObj(index ->
                        StreamedValue.createChunkPrefix(tail.uploadId()).appendElements(index))
                .toList());
    }

    /** Throws no IOException, for which James would silently omit the message from its response. */
    private void fetchChunks() {
        for (ByteString chunk :
                readChunks(group, tail, nextChunkIndex, nextChunkIndex == 0 ? 1 : MAX_CHUNKS_PER_READ)) {
            if (chunk == null) {
                throw new MessageExpungedException();
            }
            try {
                // The spool keeps the bytes in memory if it cannot write its file.
                nextChunkIndex++;
                spool.write(chunk.toByteArray());
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
        }
    }
}
