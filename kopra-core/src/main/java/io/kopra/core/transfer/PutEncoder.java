package io.kopra.core.transfer;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.Row;
import io.kopra.core.environment.GroupRows;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/** Encodes the rows of a scan as the puts of an {@code Effects}, with no object for each row. */
final class PutEncoder implements GroupRows.RowSink {
    private static final int PUT_TAG = Mutation.PUT_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
    private static final int BUFFER_BYTES = 512;

    private final int maxBytes;
    private final ByteString.Output effects = ByteString.newOutput(BUFFER_BYTES);
    private final CodedOutputStream output = CodedOutputStream.newInstance(effects, BUFFER_BYTES);
    private byte[] field = new byte[BUFFER_BYTES];
    private ByteString nextKey = ByteString.EMPTY;

    /** The scan ends after the row that reaches {@code maxBytes}. */
    PutEncoder(int maxBytes) {
        this.maxBytes = maxBytes;
    }

    @Override
    public boolean acceptRow(ByteBuffer buffer, int keyOffset, int keyBytes, int valueOffset, int valueBytes) {
        if (output.getTotalBytesWritten() >= maxBytes) {
            nextKey = ByteString.copyFrom(buffer.slice(keyOffset, keyBytes));
            return false;
        }
        int rowBytes = measureField(keyBytes) + measureField(valueBytes);
        try {
            output.writeUInt32NoTag(RowChunks.MUTATION_TAG);
            output.writeUInt32NoTag(measureField(rowBytes));
            output.writeUInt32NoTag(PUT_TAG);
            output.writeUInt32NoTag(rowBytes);
            writeField(Row.KEY_FIELD_NUMBER, buffer, keyOffset, keyBytes);
            writeField(Row.VALUE_FIELD_NUMBER, buffer, valueOffset, valueBytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return true;
    }

    /** Every tag takes one byte. */
    private static int measureField(int contentBytes) {
        return 1 + CodedOutputStream.computeUInt32SizeNoTag(contentBytes) + contentBytes;
    }

    private void writeField(int fieldNumber, ByteBuffer buffer, int offset, int byteCount) throws IOException {
        if (field.length < byteCount) {
            field = new byte[byteCount + byteCount / 2];
        }
        buffer.get(offset, field, 0, byteCount);
        output.writeByteArray(fieldNumber, field, 0, byteCount);
    }

    /** Returns the first key that was left out, or an empty key if there is none. */
    ByteString getNextKey() {
        return nextKey;
    }

    ByteString getEffects() {
        try {
            output.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return effects.toByteString();
    }
}
