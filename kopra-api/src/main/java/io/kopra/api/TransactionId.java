package io.kopra.api;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.kopra.api.proto.ErrorCode;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/**
 * The 16 bytes by which a group recognizes a second copy of a commit. A generated id starts with its creation time,
 * and the group remembers it for a limited window. A named id starts with 0xFF, and the group remembers it forever.
 */
public record TransactionId(ByteString bytes) {
    public static final int SIZE_BYTES = 16;

    private static final byte NAMED_MARKER = (byte) 0xFF;
    private static final int TIME_BYTES = 6;

    /** Follows the creation time in the id of a transaction that was never sent. A random id has it with a chance of 2^-56. */
    private static final ByteString UNSENT_MARKER = ByteString.fromHex("9d41e7b25c08f3");

    private static final String TEXT_PREFIX = "txn-";
    private static final Pattern TEXT_PATTERN = Pattern.compile(TEXT_PREFIX + "[0-9a-fA-F]{32}");

    public TransactionId {
        checkSize(bytes);
    }

    /** Returns an id that is unique in this process, and 80 random bits away from those of other processes. */
    public static TransactionId generateId(long creationTimeMillis) {
        return encodeId(creationTimeMillis, ProcessSequence.HIGH_BITS, ProcessSequence.LOW_BITS.getAndIncrement());
    }

    /** Returns an id that depends only on the arguments. */
    public static TransactionId generateId(long creationTimeMillis, RandomGenerator random) {
        return encodeId(creationTimeMillis, (short) random.nextInt(), random.nextLong());
    }

    /** Returns an id for a transaction function that has committed without writes, and so without a request. */
    public static TransactionId generateUnsentId(long creationTimeMillis) {
        ByteString bytes = generateId(creationTimeMillis).bytes();
        return new TransactionId(bytes.substring(0, TIME_BYTES)
                .concat(UNSENT_MARKER)
                .concat(bytes.substring(TIME_BYTES + UNSENT_MARKER.size())));
    }

    /** Returns the named id of {@code name}: 0xFF, then bytes 1 to 15 of the SHA-256 of its UTF-8. */
    public static TransactionId fromName(String name) {
        if (name.isEmpty() || Texts.hasUnpairedSurrogate(name)) {
            throw new KopraException(ErrorCode.INVALID_REQUEST, "Transaction id is empty or not valid Unicode");
        }
        byte[] digest = Hashing.sha256()
                .hashBytes(ByteString.copyFromUtf8(name).toByteArray())
                .asBytes();
        digest[0] = NAMED_MARKER;
        return new TransactionId(ByteString.copyFrom(digest, 0, SIZE_BYTES));
    }

    /** Parses the result of {@link #toString}. Any other text is a name: see {@link #fromName}. */
    public static TransactionId parseId(String text) {
        return TEXT_PATTERN.matcher(text).matches()
                ? new TransactionId(ByteString.fromHex(text.substring(TEXT_PREFIX.length())))
                : fromName(text);
    }

    public boolean isNamed() {
        return bytes.byteAt(0) == NAMED_MARKER;
    }

    /** Returns whether this is a result of {@link #generateUnsentId}. */
    public boolean isUnsent() {
        return !isNamed() && bytes.substring(TIME_BYTES).startsWith(UNSENT_MARKER);
    }

    /** Returns the creation time in Unix milliseconds. Meaningless for a named id. */
    public long getCreationTimeMillis() {
        return bytes.asReadOnlyByteBuffer().getLong() >>> Short.SIZE;
    }

    @Override
    public String toString() {
        return TEXT_PREFIX + HexFormat.of().formatHex(bytes.toByteArray());
    }

    /** Throws {@code INVALID_REQUEST} unless {@code bytes} has the size of an id. */
    public static void checkSize(ByteString bytes) {
        if (bytes.size() != SIZE_BYTES) {
            throw new KopraException(
                    ErrorCode.INVALID_REQUEST, "transaction_id has " + bytes.size() + " bytes; expected " + SIZE_BYTES);
        }
    }

    private static TransactionId encodeId(long creationTimeMillis, short highBits, long lowBits) {
        ByteBuffer buffer = ByteBuffer.allocate(SIZE_BYTES)
                .putLong((creationTimeMillis << Short.SIZE) | Short.toUnsignedLong(highBits))
                .putLong(lowBits);
        return new TransactionId(UnsafeByteOperations.unsafeWrap(buffer.array()));
    }

    /** An 80-bit counter with a random start, initialized on first use. */
    private static final class ProcessSequence {
        private static final SecureRandom RANDOM = new SecureRandom();
        static final short HIGH_BITS = (short) RANDOM.nextInt();
        static final AtomicLong LOW_BITS = new AtomicLong(RANDOM.nextLong());
    }
}
