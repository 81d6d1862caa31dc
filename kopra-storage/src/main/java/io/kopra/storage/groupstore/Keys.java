package io.kopra.storage.groupstore;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Compares and copies keys that are stored in buffers. The order is unsigned and lexicographic. */
final class Keys {
    static final byte[] EMPTY = new byte[0];

    /** Far above the longest key of the API. It keeps every entry offset of a page within 16 bits. */
    static final int MAX_KEY_BYTES = 16 << 10;

    private static final VarHandle INT_VIEW = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

    private Keys() {}

    /** Compares four bytes at a time, because most keys are short. The last word may overlap the one before it. */
    static int compareKeys(ByteBuffer left, int leftOffset, int leftBytes, byte[] right) {
        int sharedBytes = Math.min(leftBytes, right.length);
        if (sharedBytes < Integer.BYTES) {
            return compareKeys(left, leftOffset, leftBytes, ByteBuffer.wrap(right), 0, right.length);
        }
        for (int comparedBytes = 0; comparedBytes < sharedBytes; ) {
            int index = Math.min(comparedBytes, sharedBytes - Integer.BYTES);
            int order = Integer.compareUnsigned(left.getInt(leftOffset + index), (int) INT_VIEW.get(right, index));
            if (order != 0) {
                return order;
            }
            comparedBytes = index + Integer.BYTES;
        }
        return leftBytes - right.length;
    }

    static int compareKeys(
            ByteBuffer left, int leftOffset, int leftBytes, ByteBuffer right, int rightOffset, int rightBytes) {
        int sharedBytes = Math.min(leftBytes, rightBytes);
        int wordBytes = sharedBytes < Integer.BYTES ? 1 : Integer.BYTES;
        for (int comparedBytes = 0; comparedBytes < sharedBytes; ) {
            int index = Math.min(comparedBytes, sharedBytes - wordBytes);
            int order = wordBytes == 1
                    ? Byte.compareUnsigned(left.get(leftOffset + index), right.get(rightOffset + index))
                    : Integer.compareUnsigned(left.getInt(leftOffset + index), right.getInt(rightOffset + index));
            if (order != 0) {
                return order;
            }
            comparedBytes = index + wordBytes;
        }
        return leftBytes - rightBytes;
    }

    static byte[] copyBytes(ByteBuffer buffer, int offset, int sizeBytes) {
        byte[] bytes = new byte[sizeBytes];
        buffer.get(offset, bytes);
        return bytes;
    }
}
