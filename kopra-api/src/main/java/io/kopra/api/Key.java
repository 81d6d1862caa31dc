package io.kopra.api;

import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import com.google.protobuf.UnsafeByteOperations;
import io.kopra.api.proto.KeyRange;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * The key of a row: any bytes, usually an encoded tuple. Tuples sort element by element; bytes sort before strings,
 * strings (by code point) before integers, and a tuple before its extensions.
 */
public record Key(ByteString bytes) implements Comparable<Key> {
    /** Encodes a tuple of String, Long, Integer, ByteString and byte[] elements. */
    public static Key fromElements(Object... elements) {
        return new Key(TupleCodec.encodeElements(ByteString.EMPTY, elements));
    }

    public static Key fromBytes(ByteString bytes) {
        return new Key(bytes);
    }

    /** Returns the key that is the plain UTF-8 of {@code text}, not a tuple. The command line uses these keys. */
    public static Key fromText(String text) {
        return new Key(UnsafeByteOperations.unsafeWrap(TupleCodec.encodeText(text)));
    }

    /** Encodes one integer element, for concatenation with other encoded elements. */
    public static ByteString encodeLongElement(long value) {
        return TupleCodec.encodeElements(ByteString.EMPTY, value);
    }

    public Key appendElements(Object... elements) {
        return new Key(TupleCodec.encodeElements(bytes, elements));
    }

    /**
     * Returns the elements as String, Long and ByteString.
     *
     * @throws IllegalArgumentException if the key is not an encoded tuple
     */
    public List<Object> decodeElements() {
        return TupleCodec.decodeElements(bytes);
    }

    /** Like {@link #decodeElements}, but returns nothing if the key is not an encoded tuple. */
    public Optional<List<Object>> findElements() {
        try {
            return Optional.of(decodeElements());
        } catch (IllegalArgumentException notTuple) {
            return Optional.empty();
        }
    }

    public long getLong(int index) {
        return getElement(index, Long.class);
    }

    public String getString(int index) {
        return getElement(index, String.class);
    }

    public ByteString getByteString(int index) {
        return getElement(index, ByteString.class);
    }

    private <T> T getElement(int index, Class<T> expectedType) {
        List<Object> elements = decodeElements();
        if (index < 0 || index >= elements.size() || !expectedType.isInstance(elements.get(index))) {
            throw new IllegalArgumentException("Key with %d elements has no %s at index %d"
                    .formatted(elements.size(), expectedType.getSimpleName(), index));
        }
        return expectedType.cast(elements.get(index));
    }

    /** Returns the range of this key and all keys that extend it. */
    public KeyRange getPrefixRange() {
        return KeyRanges.createPrefixRange(bytes);
    }

    /** Returns the range from this key up to, and excluding, {@code end}. An empty end is the end of the group. */
    public KeyRange getRangeUntil(Key end) {
        return KeyRanges.createRange(bytes, end.bytes);
    }

    @Override
    public int compareTo(Key other) {
        return KeyRanges.compareKeys(bytes, other.bytes);
    }

    /** Returns a tuple as {@code ("order", 17, b"\001")}, and any other key as escaped bytes. */
    @Override
    public String toString() {
        return findElements()
                .filter(elements -> !elements.isEmpty())
                .map(elements -> elements.stream().map(Key::formatElement).collect(Collectors.joining(", ", "(", ")")))
                .orElseGet(() -> TextFormat.escapeBytes(bytes));
    }

    private static String formatElement(Object element) {
        if (element instanceof ByteString elementBytes) {
            return "b\"" + TextFormat.escapeBytes(elementBytes) + '"';
        }
        return element instanceof String text
                ? '"' + TextFormat.escapeBytes(ByteString.copyFromUtf8(text)) + '"'
                : element.toString();
    }
}
