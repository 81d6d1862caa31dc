package io.kopra.client;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.kopra.api.KopraException;
import io.kopra.api.Limits;
import io.kopra.api.ReadVersion;
import io.kopra.api.RowReader;
import io.kopra.api.TimerChanges;
import io.kopra.api.TimerReader;
import io.kopra.api.proto.Consistency;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.ReadRequest;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.Scan;
import io.kopra.api.proto.Timer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads a group from the cluster at one position, which its first read determines. */
final class RemoteReader implements RowReader, TimerReader {
    /** Bounds what a request adds to its read: the group id and a few numbers. */
    private static final int MAX_ENVELOPE_BYTES = 4 << 10;

    private final Function<ReadRequest, Response> blockingRead;
    private ReadRequest nextRead;
    private @Nullable ReadVersion version;
    private @Nullable Response failure;

    /** Later reads are PINNED if {@code firstRead} creates a pin, and EXACT otherwise. */
    RemoteReader(ReadRequest firstRead, Function<ReadRequest, Response> blockingRead) {
        this.nextRead = firstRead;
        this.blockingRead = blockingRead;
    }

    boolean hasPosition() {
        return version != null;
    }

    ReadVersion getVersion() {
        if (version == null) {
            readResults(List.of());
        }
        return Objects.requireNonNull(version);
    }

    /** Returns the response of the first failed read, even if the caller caught its exception. */
    @Nullable
    Response getFailure() {
        return failure;
    }

    /** Returns the request that releases the pin, or null if there is no pin. */
    @Nullable
    ReadRequest createPinRelease() {
        return nextRead.getPinId() == 0
                ? null
                : nextRead.toBuilder().setReleasesPin(true).build();
    }

    @Override
    public @Nullable ByteString getValue(ByteString key) {
        return ValueResult.extractValue(
                readResults(List.of(Requests.createGetQuery(key))).get(0));
    }

    @Override
    public List<@Nullable ByteString> getValues(List<ByteString> keys) {
        List<@Nullable ByteString> values = new ArrayList<>(keys.size());
        for (List<ByteString> chunk : Lists.partition(keys, Limits.MAX_QUERIES)) {
            for (QueryResult result :
                    readResults(chunk.stream().map(Requests::createGetQuery).toList())) {
                values.add(ValueResult.extractValue(result));
            }
        }
        return values;
    }

    @Override
    public QueryResult scanRows(Scan scan) {
        return readResults(List.of(Requests.createScanQuery(scan))).get(0);
    }

    @Override
    public @Nullable Timer getTimer(ByteString timerKey) {
        return TimerChanges.extractTimer(
                readResults(List.of(Query.newBuilder().setGetTimer(timerKey).build()))
                        .get(0));
    }

    private List<QueryResult> readResults(List<Query> queries) {
        ReadRequest read = nextRead.toBuilder().addAllQueries(queries).build();
        Response response = blockingRead.apply(read);
        if (response.getError().getCode() == ErrorCode.LIMIT_EXCEEDED && queries.size() > 1) {
            // The values exceed MAX_READ_BYTES together.
            List<QueryResult> results = new ArrayList<>(readResults(queries.subList(0, queries.size() / 2)));
            results.addAll(readResults(queries.subList(queries.size() / 2, queries.size())));
            return results;
        }
        if (response.hasError()) {
            failure = failure == null ? response : failure;
            throw new KopraException(response.getError());
        }
        if (version == null) {
            version = ReadVersion.fromResponse(response);
            nextRead = nextRead.getCreatesPin()
                    ? ReadRequest.newBuilder()
                            .setConsistency(Consistency.PINNED)
                            .setPinId(response.getPinId())
                            .build()
                    : ReadMode.requireExactly(response.getPosition(), response.getHistoryId())
                            .createRequestBuilder()
                            .build();
        }
        // A pin belongs to the connection that used it last, and the one for large requests closes when it is idle.
        if (nextRead.getPinId() != 0
                && read.getSerializedSize() + MAX_ENVELOPE_BYTES > NodeEndpoint.MAX_SMALL_REQUEST_BYTES) {
            var unused = blockingRead.apply(nextRead);
        }
        return response.getResultsList();
    }
}
