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

    private static final VarHandle LONG_VIEW = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private Keys() {}

    static int compareKeys(ByteBuffer left, int leftOffset, int leftBytes, byte[] right) {
        return compareKeys(left, leftOffset, leftBytes, right, readPrefix(right));
    }

    /** {@code rightPrefix} is from {@link #readPrefix(byte[])}, which a search calls only once. */
    static int compareKeys(ByteBuffer left, int leftOffset, int leftBytes, byte[] right, long rightPrefix) {
        long rightWord = rightPrefix;
        for (int index = 0; ; rightWord = readWord(right, index)) {
            long leftWord = readPrefix(left, leftOffset + index, leftBytes - index);
            if (leftWord != rightWord) {
                return Long.compareUnsigned(leftWord, rightWord);
            }
            index += Long.BYTES;
            if (index >= Math.min(leftBytes, right.length)) {
                return leftBytes - right.length;
            }
        }
    }

    static int compareKeys(
            ByteBuffer left, int leftOffset, int leftBytes, ByteBuffer right, int rightOffset, int rightBytes) {
        int index = 0;
        do {
            long leftWord = readPrefix(left, leftOffset + index, leftBytes - index);
            long rightWord = readPrefix(right, rightOffset + index, rightBytes - index);
            if (leftWord != rightWord) {
                return Long.compareUnsigned(leftWord, rightWord);
            }
            index += Long.BYTES;
        } while (index < Math.min(leftBytes, rightBytes));
        return leftBytes - rightBytes;
    }

    /** Returns the first 8 bytes of a key, padded with zeros. Where two prefixes differ, their unsigned order is the keys'. */
    static long readPrefix(ByteBuffer buffer, int offset, int keyBytes) {
        if (offset <= buffer.limit() - Long.BYTES) {
            int halfBits = Math.min(keyBytes, Long.BYTES) * Byte.SIZE / 2; // One shift by 64 would shift by 0.
            return buffer.getLong(offset) & ~(-1L >>> halfBits >>> halfBits);
        }
        return readPrefix(copyBytes(buffer, offset, keyBytes));
    }

    static long readPrefix(byte[] key) {
        return readWord(key, 0);
    }

    private static long readWord(byte[] key, int offset) {
        if (offset <= key.length - Long.BYTES) {
            return (long) LONG_VIEW.get(key, offset);
        }
        long word = 0;
        for (int index = key.length - 1; index >= offset; index--) {
            word = word >>> Byte.SIZE | (long) key[index] << (Long.SIZE - Byte.SIZE);
        }
        return word;
    }

    static byte[] copyBytes(ByteBuffer buffer, int offset, int sizeBytes) {
        byte[] bytes = new byte[sizeBytes];
        buffer.get(offset, bytes);
        return bytes;
    }
}
