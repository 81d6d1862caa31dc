package io.kopra.core.read;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.ReadRequest;
import io.kopra.api.proto.Request;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A valid current read of a few gets and scans, with no pin. Most requests are, and {@link ImmediateReads} answers most of
 * those, so they become a {@link Request} only if it cannot.
 */
public final class SimpleRead {
    /** Gets each read of a batch exactly once, on the event loop, in one or more calls. */
    public interface Receiver {
        /** {@code responses} has the encoded response of each read, or null for one that must be submitted as a call. */
        void acceptResponses(List<SimpleRead> reads, List<@Nullable ByteString> responses);

        default void declineReads(List<SimpleRead> reads) {
            acceptResponses(reads, Arrays.<@Nullable ByteString>asList(new ByteString[reads.size()]));
        }
    }

    private final long requestId;
    private final String groupId;
    private final int timeoutMillis;
    private final List<RowQuery> queries;
    private final long sentNanos;

    SimpleRead(long requestId, String groupId, int timeoutMillis, List<RowQuery> queries, long sentNanos) {
        this.requestId = requestId;
        this.groupId = groupId;
        this.timeoutMillis = timeoutMillis;
        this.queries = queries;
        this.sentNanos = sentNanos;
    }

    /** Decodes a {@link Request}, or returns null if it is of another kind, invalid, malformed or encoded unusually. */
    public static @Nullable SimpleRead tryDecodeRequest(byte[] bytes, int offset, int length) {
        return SimpleReadDecoder.tryDecodeRequest(bytes, offset, length);
    }

    public long getRequestId() {
        return requestId;
    }

    public long getSentNanos() {
        return sentNanos;
    }

    public String getGroupId() {
        return groupId;
    }

    List<RowQuery> getQueries() {
        return queries;
    }

    public Request toRequest() {
        ReadRequest.Builder read = ReadRequest.newBuilder();
        queries.forEach(query -> read.addQueries(query.toQuery()));
        return Request.newBuilder()
                .setRequestId(requestId)
                .setGroupId(groupId)
                .setTimeoutMillis(timeoutMillis)
                .setRead(read)
                .setSentNanos(sentNanos)
                .build();
    }
}
