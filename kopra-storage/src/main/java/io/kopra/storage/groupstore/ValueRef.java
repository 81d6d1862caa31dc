package io.kopra.storage.groupstore;

import java.nio.ByteBuffer;

/** The layout of a memtable's reference to a value: its length or {@link RowCursor#TOMBSTONE}, and its offset. */
final class ValueRef {
    static final int BYTES = 8;

    private static final int OFFSET_FIELD = 4;

    private ValueRef() {}

    static void writeRef(ByteBuffer buffer, int ref, int valueOffset, int valueBytes) {
        buffer.putInt(ref, valueBytes).putInt(ref + OFFSET_FIELD, valueOffset);
    }

    static int getValueBytes(ByteBuffer buffer, int ref) {
        return buffer.getInt(ref);
    }

    static int getValueOffset(ByteBuffer buffer, int ref) {
        return buffer.getInt(ref + OFFSET_FIELD);
    }

    static byte[] copyValue(ByteBuffer buffer, int ref) {
        return Keys.copyBytes(buffer, getValueOffset(buffer, ref), getValueBytes(buffer, ref));
    }
}
