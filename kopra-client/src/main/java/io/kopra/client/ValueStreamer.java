package io.kopra.client;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.kopra.api.ConditionalWriteBuilder;
import io.kopra.api.Key;
import io.kopra.api.KeyRanges;
import io.kopra.api.Limits;
import io.kopra.api.ReadTransaction;
import io.kopra.api.StreamedValue;
import io.kopra.api.TransactionId;
import io.kopra.api.UploadKeys;
import io.kopra.api.proto.ConditionalWrite;
import io.kopra.api.proto.KeyRange;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.Scan;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;

/** Transfers the chunks of a {@link StreamedValue} on the calling thread. {@code timeout} applies to each request. */
record ValueStreamer(KopraClient client, String groupId, Duration timeout) {
    /** Bounds the memory of a transfer, and the bytes ahead of the group's other writes. */
    private static final int MAX_CHUNKS_IN_FLIGHT = 4;

    /** An upload expires by the time in its id, which may be at most this far behind the leader's wall clock. */
    private static final long MAX_CLOCK_LAG_MILLIS = 10_000;

    StreamedValue uploadValue(InputStream input) throws IOException {
        TransactionId uploadId = Requests.generateTransactionId();
        try {
            long leaderMillis = commitFirstMarker(uploadId);
            if (leaderMillis - uploadId.getCreationTimeMillis() > MAX_CLOCK_LAG_MILLIS) {
                Key firstMarkerKey = StreamedValue.createMarkerKey(uploadId);
                uploadId = TransactionId.generateId(leaderMillis);
                // Unconditional, because the scrubber may have deleted the first marker.
                ConditionalWrite replacement =
                        createMarkerWrite(uploadId).deleteRow(firstMarkerKey).build();
                client.commitConditionalWrite(groupId, replacement, timeout).requireCommitted();
            }
            return new StreamedValue(uploadId, writeChunks(uploadId, input));
        } catch (IOException | RuntimeException exception) {
            // If this fails too, the upload expires.
            client.commitConditionalWrite(groupId, StreamedValue.createUploadDeletion(uploadId), timeout);
            throw exception;
        }
    }

    /** Returns the leader's wall time in milliseconds, or 0 if the result lacks it. */
    private long commitFirstMarker(TransactionId uploadId) {
        ConditionalWrite write = createMarkerWrite(uploadId).build().toBuilder()
                .setReturnsWallMillis(true)
                .build();
        CommitOutcome.Committed outcome =
                client.commitConditionalWrite(groupId, write, timeout).requireCommitted();
        return outcome.isResultErased()
                ? 0
                : outcome.parseConditionalWriteResult().getWallMillis();
    }

    private static ConditionalWriteBuilder createMarkerWrite(TransactionId uploadId) {
        return new ConditionalWriteBuilder().putValue(StreamedValue.createMarkerKey(uploadId), uploadId.bytes());
    }

    /** Returns the size of the value. */
    private long writeChunks(TransactionId uploadId, InputStream input) throws IOException {
        ArrayDeque<CompletableFuture<CommitOutcome>> outcomes = new ArrayDeque<>();
        long sizeBytes = 0;
        for (int index = 0; ; index++) {
            byte[] chunk = input.readNBytes(StreamedValue.CHUNK_BYTES);
            if (chunk.length == 0) {
                break;
            }
            sizeBytes += chunk.length;
            Limits.checkLimit("Streamed value size in bytes", sizeBytes, StreamedValue.MAX_SIZE_BYTES);
            if (outcomes.size() == MAX_CHUNKS_IN_FLIGHT) {
                outcomes.remove().join().requireCommitted();
            }
            ConditionalWrite write =
                    StreamedValue.createChunkWrite(uploadId, index, UnsafeByteOperations.unsafeWrap(chunk));
            outcomes.add(client.getAsyncClient().commitConditionalWrite(groupId, write, timeout));
        }
        outcomes.forEach(outcome -> outcome.join().requireCommitted());
        return sizeBytes;
    }

    boolean downloadValue(Key key, ReadMode mode, OutputStream output) throws IOException {
        try {
            return client.runReadOnlyTransaction(groupId, mode, timeout, transaction -> {
                ByteString reference = transaction.getValue(key);
                if (reference != null) {
                    readChunks(transaction, StreamedValue.decodeReference(reference), output);
                }
                return reference != null;
            });
        } catch (UncheckedIOException exception) {
            throw exception.getCause();
        }
    }

    private static void readChunks(ReadTransaction transaction, StreamedValue value, OutputStream output) {
        KeyRange range = StreamedValue.createChunkPrefix(value.uploadId()).getPrefixRange();
        long sizeBytes = 0;
        int chunkIndex = 0;
        try {
            for (Scan scan = Scan.newBuilder().setRange(range).build(); scan != null; ) {
                QueryResult page = transaction.scanPage(scan);
                for (Row chunk : page.getRowsList()) {
                    if (!chunk.getKey()
                            .equals(UploadKeys.createChunkKey(value.uploadId(), chunkIndex)
                                    .bytes())) {
                        throw new IOException("Upload %s lacks chunk %d".formatted(value.uploadId(), chunkIndex));
                    }
                    chunkIndex++;
                    chunk.getValue().writeTo(output);
                    sizeBytes += chunk.getValue().size();
                }
                scan = KeyRanges.continueScan(scan, page);
            }
            if (sizeBytes != value.sizeBytes()) {
                throw new IOException("The chunks of upload %s have %d bytes; expected %d"
                        .formatted(value.uploadId(), sizeBytes, value.sizeBytes()));
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
