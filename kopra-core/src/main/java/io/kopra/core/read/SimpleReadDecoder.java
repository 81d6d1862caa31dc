package io.kopra.core.read;

import static com.google.protobuf.WireFormat.WIRETYPE_FIXED64;
import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;

import com.google.protobuf.CodedInputStream;
import io.kopra.api.KopraException;
import io.kopra.api.Limits;
import io.kopra.api.RequestValidator;
import io.kopra.api.proto.KeyRange;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.ReadRequest;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Scan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decodes a {@link SimpleRead} whose fields are in the order of their numbers, which is how encoders write them. */
final class SimpleReadDecoder {
    private final byte[] bytes;
    private final int offset;
    private final CodedInputStream input;

    /** The tag of the next field, or 0 at the end of the current message. */
    private int tag;

    private SimpleReadDecoder(byte[] bytes, int offset, int length) {
        this.bytes = bytes;
        this.offset = offset;
        input = CodedInputStream.newInstance(bytes, offset, length);
    }

    static @Nullable SimpleRead tryDecodeRequest(byte[] bytes, int offset, int length) {
        try {
            // Within this length, every key is within its limit too.
            return length > Limits.MAX_KEY_BYTES ? null : new SimpleReadDecoder(bytes, offset, length).readRequest();
        } catch (IOException | KopraException _) {
            return null;
        }
    }

    private @Nullable SimpleRead readRequest() throws IOException {
        tag = input.readTag();
        long requestId = readVarint(Request.REQUEST_ID_FIELD_NUMBER);
        if (!isNextField(Request.GROUP_ID_FIELD_NUMBER, WIRETYPE_LENGTH_DELIMITED)) {
            return null;
        }
        String groupId = input.readStringRequireUtf8();
        tag = input.readTag();
        int timeoutMillis = (int) readVarint(Request.TIMEOUT_MILLIS_FIELD_NUMBER);
        List<RowQuery> queries =
                isNextField(Request.READ_FIELD_NUMBER, WIRETYPE_LENGTH_DELIMITED) ? readQueries() : null;
        if (queries == null) {
            return null;
        }
        long sentNanos = 0;
        if (isNextField(Request.SENT_NANOS_FIELD_NUMBER, WIRETYPE_FIXED64)) {
            sentNanos = input.readFixed64();
            tag = input.readTag();
        }
        RequestValidator.validateGroupId(groupId);
        return tag == 0 ? new SimpleRead(requestId, groupId, timeoutMillis, queries, sentNanos) : null;
    }

    /** Reads a {@link ReadRequest}. Its other fields must be absent, so its consistency is {@code CURRENT}. */
    private @Nullable List<RowQuery> readQueries() throws IOException {
        int outerLimit = enterMessage();
        List<RowQuery> queries = new ArrayList<>(2);
        while (isNextField(ReadRequest.QUERIES_FIELD_NUMBER, WIRETYPE_LENGTH_DELIMITED)) {
            RowQuery query = queries.size() < CachedRows.MAX_QUERIES ? readQuery() : null;
            if (query == null) {
                return null;
            }
            queries.add(query);
        }
        return tryExitMessage(outerLimit) ? queries : null;
    }

    private @Nullable RowQuery readQuery() throws IOException {
        int outerLimit = enterMessage();
        RowQuery query = null;
        if (isNextField(Query.GET_FIELD_NUMBER, WIRETYPE_LENGTH_DELIMITED)) {
            query = new RowQuery.Get(readKey(Query.GET_FIELD_NUMBER));
        } else if (isNextField(Query.SCAN_FIELD_NUMBER, WIRETYPE_LENGTH_DELIMITED)) {
            query = readScan();
        }
        return query != null && tryExitMessage(outerLimit) ? query : null;
    }

    private @Nullable RowQuery readScan() throws IOException {
        int outerLimit = enterMessage();
        if (!isNextField(Scan.RANGE_FIELD_NUMBER, WIRETYPE_LENGTH_DELIMITED)) {
            return null;
        }
        int scanLimit = enterMessage();
        byte[] start = readKey(KeyRange.START_FIELD_NUMBER);
        byte[] end = readKey(KeyRange.END_FIELD_NUMBER);
        if (!tryExitMessage(scanLimit) || (end.length > 1 && Arrays.compareUnsigned(start, end) > 0)) {
            return null;
        }
        int rowLimit = (int) readVarint(Scan.LIMIT_FIELD_NUMBER);
        boolean isReverse = readVarint(Scan.IS_REVERSE_FIELD_NUMBER) != 0;
        return tryExitMessage(outerLimit) ? new RowQuery.RangeScan(start, end, rowLimit, isReverse) : null;
    }

    /** Returns the key in the form of a {@link RowQuery}. An absent field is the empty key. */
    private byte[] readKey(int fieldNumber) throws IOException {
        if (!isNextField(fieldNumber, WIRETYPE_LENGTH_DELIMITED)) {
            return new byte[1];
        }
        int keyBytes = input.readRawVarint32();
        int keyOffset = offset + input.getTotalBytesRead();
        input.skipRawBytes(keyBytes);
        byte[] key = new byte[1 + keyBytes];
        System.arraycopy(bytes, keyOffset, key, 1, keyBytes);
        tag = input.readTag();
        return key;
    }

    /** An absent field is 0. */
    private long readVarint(int fieldNumber) throws IOException {
        if (!isNextField(fieldNumber, WIRETYPE_VARINT)) {
            return 0;
        }
        long value = input.readRawVarint64();
        tag = input.readTag();
        return value;
    }

    /** Returns the limit of the enclosing message. */
    private int enterMessage() throws IOException {
        int outerLimit = input.pushLimit(input.readRawVarint32());
        tag = input.readTag();
        return outerLimit;
    }

    /** Returns false if the current message has another field. */
    private boolean tryExitMessage(int outerLimit) throws IOException {
        if (tag != 0) {
            return false;
        }
        input.popLimit(outerLimit);
        tag = input.readTag();
        return true;
    }

    private boolean isNextField(int fieldNumber, int wireType) {
        return tag == (fieldNumber << 3 | wireType);
    }
}
