package io.kopra.core.read;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import io.kopra.api.Limits;
import io.kopra.api.ReadVersion;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.Row;
import io.kopra.core.environment.CacheMissException;
import io.kopra.core.environment.GroupRows;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Encodes one {@link Response} at a time, copying each row from the store's memory to its place in the message. It throws
 * {@link CacheMissException} instead of encoding so much that other requests would wait.
 */
final class ResponseEncoder implements GroupRows.ValueSink, GroupRows.RowSink {
    /** Each row counts with {@link Limits#ROW_OVERHEAD_BYTES} more, which exceeds its tags and lengths. */
    private static final int MAX_RESULT_BYTES = 64 << 10;

    /** Covers the fields that belong to no row. */
    private static final int MAX_ENVELOPE_BYTES = 1 << 10;

    private final byte[] bytes = new byte[MAX_RESULT_BYTES + MAX_ENVELOPE_BYTES];
    private final ByteBuffer littleEndianBytes = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    private int byteCount;
    private int countedBytes;
    private int resultOffset;
    private int remainingRowCount;

    void startResponse(long requestId, ReadVersion version) {
        byteCount = 0;
        countedBytes = 0;
        writeField(Response.REQUEST_ID_FIELD_NUMBER, WireFormat.WIRETYPE_VARINT, requestId);
        writeField(Response.POSITION_FIELD_NUMBER, WireFormat.WIRETYPE_VARINT, version.position());
        writeFixed64(Response.HISTORY_ID_FIELD_NUMBER, version.historyId());
        writeFixed64(Response.RESET_TOKEN_FIELD_NUMBER, version.resetToken());
    }

    /** Starts a {@link QueryResult}. {@code rowLimit} is positive, and limits a scan. */
    void startResult(int rowLimit) {
        writeLength(Response.RESULTS_FIELD_NUMBER, 0);
        resultOffset = byteCount;
        remainingRowCount = rowLimit;
    }

    @Override
    public void acceptValue(ByteBuffer buffer, int offset, int valueBytes) {
        countRow(valueBytes);
        writeBytes(QueryResult.VALUE_FIELD_NUMBER, buffer, offset, valueBytes);
    }

    /** Omits the first byte of the key, which names its row space. */
    @Override
    public boolean acceptRow(ByteBuffer buffer, int keyOffset, int keyBytes, int valueOffset, int valueBytes) {
        countRow(keyBytes + valueBytes);
        writeLength(QueryResult.ROWS_FIELD_NUMBER, measureBytesField(keyBytes - 1) + measureBytesField(valueBytes));
        writeBytes(Row.KEY_FIELD_NUMBER, buffer, keyOffset + 1, keyBytes - 1);
        writeBytes(Row.VALUE_FIELD_NUMBER, buffer, valueOffset, valueBytes);
        return --remainingRowCount > 0;
    }

    /** Writes the result's length, for which one byte was reserved. */
    void finishResult() {
        if (remainingRowCount == 0) {
            writeField(QueryResult.HAS_MORE_FIELD_NUMBER, WireFormat.WIRETYPE_VARINT, 1);
        }
        int resultBytes = byteCount - resultOffset;
        int extraBytes = CodedOutputStream.computeUInt32SizeNoTag(resultBytes) - 1;
        if (extraBytes > 0) {
            System.arraycopy(bytes, resultOffset, bytes, resultOffset + extraBytes, resultBytes);
        }
        byteCount = resultOffset - 1;
        writeVarint(resultBytes);
        byteCount += resultBytes;
    }

    ByteString copyResponse() {
        return ByteString.copyFrom(bytes, 0, byteCount);
    }

    private void countRow(int rowBytes) {
        countedBytes += Limits.ROW_OVERHEAD_BYTES + rowBytes;
        if (countedBytes > MAX_RESULT_BYTES) {
            throw CacheMissException.INSTANCE;
        }
    }

    private static int measureBytesField(int contentBytes) {
        return 1 + CodedOutputStream.computeUInt32SizeNoTag(contentBytes) + contentBytes;
    }

    private void writeBytes(int fieldNumber, ByteBuffer source, int offset, int contentBytes) {
        writeLength(fieldNumber, contentBytes);
        source.get(offset, bytes, byteCount, contentBytes);
        byteCount += contentBytes;
    }

    private void writeFixed64(int fieldNumber, long value) {
        writeVarint(fieldNumber << 3 | WireFormat.WIRETYPE_FIXED64);
        littleEndianBytes.putLong(byteCount, value);
        byteCount += Long.BYTES;
    }

    private void writeLength(int fieldNumber, int contentBytes) {
        writeField(fieldNumber, WireFormat.WIRETYPE_LENGTH_DELIMITED, contentBytes);
    }

    /** {@code fieldNumber} is below 16, so its tag is one byte. */
    private void writeField(int fieldNumber, int wireType, long value) {
        bytes[byteCount++] = (byte) (fieldNumber << 3 | wireType);
        writeVarint(value);
    }

    /** {@link CodedOutputStream} can neither go back to a length nor copy a range of a shared buffer. */
    private void writeVarint(long value) {
        long remainingBits = value;
        for (; (remainingBits & ~0x7FL) != 0; remainingBits >>>= 7) {
            bytes[byteCount++] = (byte) (remainingBits | 0x80);
        }
        bytes[byteCount++] = (byte) remainingBits;
    }
}
