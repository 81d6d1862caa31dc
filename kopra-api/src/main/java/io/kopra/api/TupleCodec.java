package io.kopra.api;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The order-preserving encoding of tuples: the concatenation of their elements, each a type code and a body.
 *
 * <ul>
 *   <li>Bytes (0x01) and UTF-8 strings (0x02) end with 0x00. Inside, 0x00 is written 0x01 0x01, and 0x01 is written
 *       0x01 0x02.
 *   <li>An integer has the code 0x14 + n if it is not negative and 0x14 - n otherwise, then the n low bytes of its two's
 *       complement, big-endian. n is minimal, and at least 1 for a negative integer.
 * </ul>
 *
 * No element's encoding is a prefix of another's, so a tuple prefix is a byte prefix.
 */
final class TupleCodec {
    private static final int TERMINATOR = 0x00;
    private static final int ESCAPE = 0x01;
    private static final int BYTES_CODE = 0x01;
    private static final int STRING_CODE = 0x02;
    private static final int ZERO_CODE = 0x14;

    private TupleCodec() {}

    static ByteString encodeElements(ByteString prefix, Object... elements) {
        Encoder encoder = new Encoder(prefix);
        for (int index = 0; index < elements.length; index++) {
            Object element = elements[index];
            if (element instanceof Long || element instanceof Integer) {
                encoder.writeLong(((Number) element).longValue());
            } else if (element instanceof String text) {
                encoder.writeEscaped(STRING_CODE, encodeText(text));
            } else if (element instanceof ByteString bytes) {
                encoder.writeEscaped(BYTES_CODE, bytes.toByteArray());
            } else if (element instanceof byte[] bytes) {
                encoder.writeEscaped(BYTES_CODE, bytes);
            } else {
                throw new IllegalArgumentException(
                        "Tuple element %d is %s; expected String, Long, Integer, ByteString or byte[]"
                                .formatted(
                                        index,
                                        element == null
                                                ? "null"
                                                : element.getClass().getName()));
            }
        }
        return UnsafeByteOperations.unsafeWrap(Arrays.copyOf(encoder.buffer, encoder.length));
    }

    static byte[] encodeText(String text) {
        if (Texts.hasUnpairedSurrogate(text)) {
            throw new IllegalArgumentException("Key text has an unpaired surrogate, which UTF-8 cannot encode");
        }
        return text.getBytes(StandardCharsets.UTF_8);
    }

    static List<Object> decodeElements(ByteString encoded) {
        Decoder decoder = new Decoder(encoded);
        List<Object> elements = new ArrayList<>();
        while (decoder.offset < encoded.size()) {
            elements.add(decoder.readElement());
        }
        return elements;
    }

    private static int computeTypeCode(long value) {
        int byteCount = Long.BYTES - Long.numberOfLeadingZeros(value < 0 ? ~value : value) / Byte.SIZE;
        return value < 0 ? ZERO_CODE - Math.max(byteCount, 1) : ZERO_CODE + byteCount;
    }

    private static final class Encoder {
        private byte[] buffer;
        private int length;

        Encoder(ByteString prefix) {
            length = prefix.size();
            buffer = new byte[length + 48];
            prefix.copyTo(buffer, 0);
        }

        void writeLong(long value) {
            int typeCode = computeTypeCode(value);
            writeByte(typeCode);
            for (int index = Math.abs(typeCode - ZERO_CODE) - 1; index >= 0; index--) {
                writeByte((int) (value >> (index * Byte.SIZE)));
            }
        }

        void writeEscaped(int typeCode, byte[] body) {
            writeByte(typeCode);
            for (byte value : body) {
                if (value == TERMINATOR || value == ESCAPE) {
                    writeByte(ESCAPE);
                    writeByte(value + 1);
                } else {
                    writeByte(value);
                }
            }
            writeByte(TERMINATOR);
        }

        private void writeByte(int value) {
            if (length == buffer.length) {
                buffer = Arrays.copyOf(buffer, 2 * length);
            }
            buffer[length++] = (byte) value;
        }
    }

    private static final class Decoder {
        private final ByteString encoded;
        private int offset;

        Decoder(ByteString encoded) {
            this.encoded = encoded;
        }

        Object readElement() {
            int typeCode = readByte();
            if (typeCode == BYTES_CODE) {
                return readEscaped();
            }
            if (typeCode == STRING_CODE) {
                ByteString text = readEscaped();
                if (!text.isValidUtf8()) {
                    throw createException("a string is not valid UTF-8");
                }
                return text.toStringUtf8();
            }
            int byteCount = Math.abs(typeCode - ZERO_CODE);
            if (byteCount > Long.BYTES) {
                throw createException("unknown type code 0x%02x".formatted(typeCode));
            }
            long value = typeCode < ZERO_CODE ? -1 : 0;
            for (int index = 0; index < byteCount; index++) {
                value = (value << Byte.SIZE) | readByte();
            }
            if (computeTypeCode(value) != typeCode) {
                throw createException("an integer is not in its canonical form");
            }
            return value;
        }

        private ByteString readEscaped() {
            ByteString.Output body = ByteString.newOutput(32);
            for (int value = readByte(); value != TERMINATOR; value = readByte()) {
                if (value == ESCAPE) {
                    value = readByte() - 1;
                    if (value != TERMINATOR && value != ESCAPE) {
                        throw createException("invalid escape sequence");
                    }
                }
                body.write(value);
            }
            return body.toByteString();
        }

        private int readByte() {
            if (offset == encoded.size()) {
                throw createException("the last element is truncated");
            }
            return Byte.toUnsignedInt(encoded.byteAt(offset++));
        }

        private IllegalArgumentException createException(String cause) {
            return new IllegalArgumentException(
                    "Key is not a tuple: %s (after byte %d of %d)".formatted(cause, offset, encoded.size()));
        }
    }
}
